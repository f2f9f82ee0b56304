// The gateway that served the page. Addresses are relative, so that a proxy may put it under any path.

const timeoutMs = 10_000;

export async function request(url, options = {}) {
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// call makes a JSON-RPC call. A refusal is thrown with its reason.
export async function call(url, method, ...params) {
  const { result, error } = await request(url, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
  });
  if (error) throw Object.assign(new Error(error.message), { reason: error.data?.reason });
  return result;
}

export const gateway = (method, ...params) => call("../", method, ...params);

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
