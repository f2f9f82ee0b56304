// This module calls the gateway that served the page. URLs are relative, so a proxy may serve the page under any path.

const timeoutMs = 10_000;

// resolve makes a URL absolute. It leaves out any password with which the page was opened, since fetch would refuse that.
export const resolve = (url) => new URL(url, location.origin + location.pathname);

// request fetches a URL and returns its JSON. It throws the body of an HTTP error.
export async function request(url, options = {}) {
  const response = await fetch(resolve(url), { ...options, signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// call makes a JSON-RPC call. For a refusal, it throws an error that has the refusal's reason.
export async function call(url, method, ...params) {
  const { result, error } = await request(url, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
  });
  if (error) throw Object.assign(new Error(error.message), { reason: error.data?.reason });
  return result;
}

// callGateway calls a method of the gateway's public JSON-RPC.
export const callGateway = (method, ...params) => call("../", method, ...params);

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
