// Calling the API. The token arrives after the # of a link, which no server or proxy ever sees.
// It is sent as a header and never as a cookie, so no other site's page can act in its name.

const TOKEN = "hocket-token";
const ANSWER_WITHIN_MS = 8000;
const recent = new Map();
let answeredS;

export class Problem extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

// Returns whether the link was refused. Whoever was signed in then stays so.
export async function takeTokenFromLink() {
  const token = location.hash.match(/^#token=(.*)/)?.[1];
  if (token === undefined) return false;
  history.replaceState(null, "", "#/");
  const isRefused = await call("GET", "whoami", {}, token)
    .then(() => false, ({ code }) => code === "unauthenticated");
  if (!isRefused) localStorage.setItem(TOKEN, token);
  return isRefused;
}

// The site's time at its latest answer, since the browser's own clock may be wrong.
export const nowS = () => answeredS;

export function forgetToken() {
  localStorage.removeItem(TOKEN);
}

export const get = (path, query) => call("GET", path, query);

export const post = (path) => call("POST", path);

// For what changes too slowly to be read at every refresh.
export async function getRecent(path, freshMs, query = {}) {
  const asked = JSON.stringify(query);
  if (!(performance.now() < recent.get(path)?.untilMs && recent.get(path).asked === asked)) {
    recent.set(path, { asked, body: await get(path, query), untilMs: performance.now() + freshMs });
  }
  return recent.get(path).body;
}

async function call(method, path, query = {}, token = localStorage.getItem(TOKEN)) {
  if (!token) throw new Problem({ code: "unauthenticated", message: "" });
  const given = Object.entries(query).filter(([, value]) => value !== undefined);
  const unanswered = () => {
    throw new Problem({ code: "unavailable", message: "this replica does not answer" });
  };
  const response = await fetch(`/v1/${path}?${new URLSearchParams(given)}`, {
    method,
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(ANSWER_WITHIN_MS),
  }).catch(unanswered);
  const body = await response.json().catch(unanswered);
  if (!response.ok) throw new Problem(body);
  answeredS = Date.parse(response.headers.get("Date")) / 1000;
  return body;
}
