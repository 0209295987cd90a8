// The token, and the choices that the tab keeps through a reload.

/** A link that is opened in a new tab brings its choice along. */
const linked = new URLSearchParams(location.hash.slice(1));

export const remembered = (name) => linked.get(name) ?? sessionStorage.getItem(`choice:${name}`) ?? "";

/** An empty value is forgotten. The address cannot keep it, because a browser ignores changes of that which come too quickly. */
export function remember(name, value) {
  if (value) sessionStorage.setItem(`choice:${name}`, value);
  else sessionStorage.removeItem(`choice:${name}`);
}

/** Takes a token, or a whole address that has one. It is kept for this tab only. Unlike a cookie, it goes to no other port and with no forged request. */
export function signIn(text) {
  sessionStorage.token = text.trim().replace(/^.*#token=/, "");
}

export const signOut = () => sessionStorage.clear();
export const isSignedIn = () => sessionStorage.token !== undefined;

/** A token that no header could carry is refused as a wrong one is. */
export async function call(path, { headers, ...options }) {
  if (!/^[!-~]+$/.test(sessionStorage.token)) return Response.json({ error: "the token is not valid" }, { status: 401 });
  return fetch(path, { ...options, headers: { ...headers, authorization: `Bearer ${sessionStorage.token}` } });
}
