// viem shows the URL and the `fetchOptions` of its HTTP transport, and hides `fetchFn`, `onFetchRequest` and
// `onFetchResponse`. If a gateway can be reached only with those, its calls go through the transport itself. That takes
// one call at a time, and only at its own URL, so it is slower, and is not used unless it must be.
import type { Client } from 'viem'

/** How long each of the two ways has for its trial. */
const trialTimeoutMs = 2_000

type Call = { id: number; method: string; params: unknown[] }
type Answer = { id: number; result?: unknown; error?: unknown }

const trial: Call = { id: 0, method: 'keelhaul_slots', params: [] }

/** Sends a gateway's calls through a viem transport. */
export class ViemRoute {
  /** Is set once the transport has got through, and a plain request has not. */
  isNeeded = false
  private isComparing = false

  constructor(
    private readonly transport: Client['transport'],
    private readonly fetchDirectly: (init: RequestInit) => Promise<Response>,
  ) {}

  /** Tries both ways. The plain request comes last, so that a gateway that has just come back does not mislead. */
  async compare() {
    if (this.isComparing) return
    this.isComparing = true
    try {
      await this.call(trial, AbortSignal.timeout(trialTimeoutMs))
      const init = { body: JSON.stringify([{ jsonrpc: '2.0', ...trial }]), signal: AbortSignal.timeout(trialTimeoutMs) }
      const answer = await this.fetchDirectly(init).then((response) => response.json()).catch(() => undefined)
      this.isNeeded = [answer].flat()[0]?.jsonrpc === undefined
    } catch {
      // The transport does no better.
    }
    this.isComparing = false
  }

  /** Answers as the gateway would at a path below its root. */
  async fetch(path: string | undefined, { body, signal }: RequestInit): Promise<Response> {
    if (!body) return Response.json(await this.call(trial, signal))
    const chain = path?.replace(/^chain\//, '')
    const calls = (JSON.parse(body as string) as Call[]).map(({ id, method, params }) =>
      chain ? { id, method: 'keelhaul_readChain', params: [chain, method, params] } : { id, method, params },
    )
    const encoder = new TextEncoder()
    let sent = 0
    // Each call waits for the one before, which keeps their order. Each answer shows the reader some progress.
    const pull = async (answers: ReadableStreamDefaultController) => {
      const answer = await this.call(calls[sent] as Call, signal)
      answers.enqueue(encoder.encode(`${sent === 0 ? '[' : ','}${JSON.stringify(answer)}${++sent === calls.length ? ']' : ''}`))
      if (sent === calls.length) answers.close()
    }
    return new Response(new ReadableStream({ pull }))
  }

  private async call({ id, method, params }: Call, signal?: AbortSignal | null): Promise<Answer> {
    const request = this.transport.request as (call: object, options: object) => Promise<unknown>
    try {
      const result = await request({ method, params }, { signal })
      const isRaw = result instanceof Object && 'error' in result && 'result' in result // as with viem's option `raw`
      return isRaw ? { id, ...result } : { id, result }
    } catch (error) {
      // viem's own errors quote the URL.
      const { name, code, details, data, status } = error as Record<string, unknown>
      if (name === 'RpcRequestError') return { id, error: { code, message: details, data } }
      throw new Error(`viem's transport has failed: ${status ?? name}`)
    }
  }
}
