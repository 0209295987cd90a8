// The token, and the choices that the address keeps through a reload.

const inAddress = () => new URLSearchParams(location.hash.slice(1));

export const remembered = (name) => inAddress().get(name) ?? "";

/** An empty value leaves the address. */
export function remember(name, value) {
  const all = inAddress();
  if (value) all.set(name, value);
  else all.delete(name);
  history.replaceState(null, "", location.pathname + (all.size ? `#${all}` : ""));
}

/** Takes a token, or a whole address that has one. It is kept for this tab only. Unlike a cookie, it goes to no other port and with no forged request. */
export function signIn(text) {
  sessionStorage.token = text.trim().replace(/^.*#token=/, "");
}

export const signOut = () => delete sessionStorage.token;
export const isSignedIn = () => sessionStorage.token !== undefined;

/** A token that no header could carry is refused as a wrong one is. */
export async function call(path, { headers, ...options }) {
  if (!/^[!-~]+$/.test(sessionStorage.token)) return Response.json({ error: "the token is not valid" }, { status: 401 });
  return fetch(path, { ...options, headers: { ...headers, authorization: `Bearer ${sessionStorage.token}` } });
}
