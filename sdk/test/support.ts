import { hashBatch, hashPromise, type Domain, type Receipt, type Statement } from '@keelhaul/sdk'
import { readFileSync } from 'node:fs'
import { createServer, type RequestListener, type ServerResponse } from 'node:http'
import type { AddressInfo } from 'node:net'
import { json } from 'node:stream/consumers'
import type { TestContext } from 'node:test'
import { type PrivateKeyAccount, toHex } from 'viem'

/** Signs any promise, in a batch of its own. */
export async function sign(signer: PrivateKeyAccount, domain: Domain, promise: Statement): Promise<Receipt> {
  const batch = { epoch: 1n, firstSequence: promise.sequence, count: 1, root: hashPromise(promise) }
  return { promise, batch, proof: [], signature: await signer.sign({ hash: hashBatch(domain, batch) }) }
}

/** Reads a table that the Go client's tests read too. Its numbers become bigints. */
export function readCases<T>(name: string): T[] {
  const text = readFileSync(new URL(`../../../promise/testdata/${name}`, import.meta.url), 'utf8')
  return JSON.parse(text, (_, value) => (typeof value === 'number' ? BigInt(value) : value))
}

/** Serves HTTP until the test ends, and returns the URL. */
export async function serve(t: TestContext, listener: RequestListener, upgrade?: (...event: unknown[]) => void) {
  const server = createServer({ keepAliveTimeout: 0 }, listener) // Its own timers are on the real clock.
  if (upgrade) server.on('upgrade', upgrade)
  await new Promise<void>((resolve) => server.listen(0, '127.0.0.1', resolve))
  t.after(() => server.close().closeAllConnections())
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`
}

type Call = { id: number; method: string; params: never[] }
type BatchListener = (calls: [Call, ...Call[]], response: ServerResponse) => unknown

/**
 * Is `serve` for a listener that knows only batches. On a slow host a client also sends probes, which have no calls, and
 * tries viem's transport, which sends a single one.
 */
export function serveBatches(t: TestContext, listener: BatchListener, upgrade?: (...event: unknown[]) => void) {
  const takeBatch: RequestListener = async (request, response) => {
    if (request.method === 'GET') return void response.end()
    const calls = (await json(request)) as Call | [Call]
    await (Array.isArray(calls) ? listener(calls, response) : response.writeHead(400).end())
  }
  return serve(t, takeBatch, upgrade)
}

/** A method returns its result, or else the reason for which it refuses. */
export type Methods = Record<string, (...params: never[]) => unknown>

/** Serves JSON-RPC batches until the test ends, and returns the URL. */
export function serveMethods(t: TestContext, methods: Methods): Promise<string> {
  return serveBatches(t, async (calls, response) => {
    const answers = calls.map(async ({ id, method, params }) => {
      const result = await methods[method]?.(...params)
      if (result instanceof Object && 'error' in result) return { id, ...result }
      const isReason = typeof result === 'string' && !result.startsWith('0x')
      return isReason ? { id, error: { message: result, data: { reason: result } } } : { id, result }
    })
    response.end(JSON.stringify(await Promise.all(answers), (_, value) => (typeof value === 'bigint' ? toHex(value) : value)))
  })
}

/** Returns a method that answers with each item of `script` in turn, and then repeats the last item. */
export function scripted(...script: unknown[]) {
  return () => (script.length > 1 ? script.shift() : script[0])
}

/** Marks a test as expected to fail. It passes while an open bug shows, and fails once that is gone. */
export function knownBug(t: TestContext, bug: number, shows: boolean) {
  if (!shows) throw new Error(`bug ${bug} no longer shows: make this an ordinary test, and update journal/bugs`)
  t.diagnostic(`expected failure, bug ${bug}`)
}
