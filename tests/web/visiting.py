from playwright.sync_api import Page, expect

from hocket.lab.lab import Lab
from hocket.model import api, routes


def visit(page: Page, lab: Lab, user: str, address: str = "") -> None:
    with lab.client(user) as client:
        token = client.call(routes.TOKEN, api.TokenRequest()).token
    home = lab.site.replicas[0].api_url
    page.goto(f"{home}/#token={token}")
    expect(page.locator(".caller")).to_contain_text(user)
    page.goto(f"{home}/#/{address}")
