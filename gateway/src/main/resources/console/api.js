// Requests to the gateway's API, with this tab's token.

export const TOKEN_KEY = "mover.token";

export class AuthenticationError extends Error {}

export class NotFoundError extends Error {}

const ERRORS_BY_STATUS = { 401: AuthenticationError, 403: AuthenticationError, 404: NotFoundError };

/**
 * A browser opens six connections to one host. During an outage of the directory most requests hang,
 * so reads leave one for the gateway's health probe and one for an operator's command.
 */
const MAX_READ_COUNT = 4;

let readCount = 0;
const queuedReads = [];

async function fetchInTurn(url, options) {
  if (readCount < MAX_READ_COUNT) {
    readCount++;
  } else {
    await new Promise((resolve) => queuedReads.push(resolve));
  }
  try {
    return await fetch(url, options);
  } finally {
    if (queuedReads.length > 0) {
      queuedReads.shift()();
    } else {
      readCount--;
    }
  }
}

export async function fetchResponse(path, options) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  // `fetch` would throw the same TypeError as for a network failure.
  const invalidCharacter = token?.match(/[^ -~]/u)?.[0];
  if (invalidCharacter) {
    throw new AuthenticationError(`it contains the character ${invalidCharacter}`);
  }
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
  const send = options.method ? fetch : fetchInTurn;
  const response = await send(`/api/v1${path}`, { headers, ...options });
  if (!response.ok) {
    const body = await response.json().catch(() => null);
    const message = body?.error?.message ?? `HTTP status ${response.status}`;
    throw new (ERRORS_BY_STATUS[response.status] ?? Error)(message);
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
