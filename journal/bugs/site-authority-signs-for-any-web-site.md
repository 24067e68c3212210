# A browser that trusted the site trusted it for every web site

People were told to import `ca.pem` into their browsers. Whoever had its key could then pose to them as any web site.

That certificate has no name constraints. It cannot be given any, since replicas may later move to other hosts.

Whenever replicas' credentials are issued, so is `browser-ca.pem`: the same authority, constrained to the replicas'
hosts and localhost. People's site folders get it, and the dashboard names it. The cost is that browsers need the new
one when a replica moves. We checked it with OpenSSL, and not in a browser.

`tests/site/test_credentials.py`: `test_a_browser_takes_the_site_s_word_for_its_replicas_alone`.
