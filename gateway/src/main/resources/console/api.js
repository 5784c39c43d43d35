// Requests to the gateway's API, with this tab's token.

export const TOKEN_KEY = "mover.token";

export class AuthenticationError extends Error {}

export async function fetchResponse(path, options) {
  const headers = {
    Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
    "Content-Type": "application/json",
  };
  const response = await fetch(`/api/v1${path}`, { headers, ...options });
  if (!response.ok) {
    const body = await response.json().catch(() => null);
    const message = body?.error?.message ?? `HTTP status ${response.status}`;
    throw [401, 403].includes(response.status)
      ? new AuthenticationError(message)
      : new Error(message);
  }
  return response;
}

export async function fetchJson(path, query, signal) {
  return (await fetchResponse(`${path}?${new URLSearchParams(query)}`, { signal })).json();
}

export async function postJson(path, fields, signal) {
  const body = JSON.stringify(fields);
  return (await fetchResponse(path, { method: "POST", body, signal })).json();
}

/** Returns the items of every page of a listing. */
export async function fetchAllItems(path, query, signal) {
  let page = await fetchJson(path, query, signal);
  const items = page.items;
  while (page.nextCursor) {
    page = await fetchJson(path, { ...query, cursor: page.nextCursor }, signal);
    items.push(...page.items);
  }
  return items;
}
