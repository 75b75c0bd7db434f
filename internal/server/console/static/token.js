// Where the page keeps its token. One that was pasted lasts for its tab. A sign-in, or a wall's token, lasts for the browser.
const stores = [sessionStorage, localStorage];

export function currentToken() {
  return sessionStorage.getItem("token") ?? localStorage.getItem("token");
}

/**
 * @param {string} token
 * @param {boolean} beyondThisTab
 */
export function keepToken(token, beyondThisTab) {
  sessionStorage.removeItem("token");
  (beyondThisTab ? localStorage : sessionStorage).setItem("token", token);
}

/** Returns what it has forgotten. This tab's own token may have hidden the browser's. */
export function forgetAllTokens() {
  const tokens = stores.map((store) => store.getItem("token")).filter((token) => token !== null);
  tokens.forEach(forgetToken);
  return tokens;
}

/** @param {string | null} token */
export function forgetToken(token) {
  for (const store of stores) if (store.getItem("token") === token) store.removeItem("token");
}
