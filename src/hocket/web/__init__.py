"""The dashboard: static files that any replica serves.

The files hold no data, so anyone may fetch them. The page reads everything from the API with the
token that `hocket dashboard` gave, and so shows a person just what the command line would.
"""

from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler

STATIC = Path(__file__).parent / "static"

CONTENT_TYPES = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
        "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


def mount(app: web.Application) -> None:
    app.router.add_get("/", _serve(STATIC / "index.html"))
    for file in STATIC.iterdir():
        if file.suffix in CONTENT_TYPES:
            app.router.add_get(f"/static/{file.name}", _serve(file))


def _serve(file: Path) -> Handler:
    content, content_type = file.read_text(encoding="utf-8"), CONTENT_TYPES[file.suffix]

    async def handle(_: web.Request) -> web.Response:
        return web.Response(text=content, content_type=content_type, headers=HEADERS)

    return handle
