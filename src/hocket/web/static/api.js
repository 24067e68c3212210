// Reading the API. The token arrives after the # of a link, which no server or proxy ever sees.

const TOKEN = "hocket-token";
const ANSWER_WITHIN_MS = 8000;

export class Problem extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

export function takeTokenFromLink() {
  const token = location.hash.match(/^#token=(.+)/)?.[1];
  if (!token) return;
  localStorage.setItem(TOKEN, token);
  history.replaceState(null, "", "#/");
}

export function forgetToken() {
  localStorage.removeItem(TOKEN);
}

export async function get(path, query = {}) {
  const token = localStorage.getItem(TOKEN);
  if (!token) throw new Problem({ code: "unauthenticated", message: "" });
  const given = Object.entries(query).filter(([, value]) => value !== undefined);
  const unanswered = () => {
    throw new Problem({ code: "unavailable", message: "this replica does not answer" });
  };
  const response = await fetch(`/v1/${path}?${new URLSearchParams(given)}`, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(ANSWER_WITHIN_MS),
  }).catch(unanswered);
  const body = await response.json().catch(unanswered);
  if (!response.ok) throw new Problem(body);
  return body;
}
