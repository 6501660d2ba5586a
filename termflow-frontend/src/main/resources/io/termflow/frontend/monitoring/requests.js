// Requests to the frontend. Their errors have messages for the user.

const REQUEST_TIMEOUT_MILLIS = 8000;

// A URL with credentials cannot be the base of a request.
export const fetchPath = (path) =>
  fetch(new URL(path, location.origin + location.pathname), {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});

export async function fetchJson(path) {
  let response;
  let body;
  try {
    response = await fetchPath(path);
    body = await response.text();
  } catch (error) {
    throw new Error(error.name === 'TimeoutError'
        ? describeSilence() : `the frontend at ${location.host} is down or unreachable`);
  }
  if (!response.ok) throw new Error(body.trim());
  return JSON.parse(body);
}

export const describeSilence = () =>
  `the frontend at ${location.host}, or the coordinator leader that it asks, has not answered`;
