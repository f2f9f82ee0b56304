import type { Address, Hex } from 'viem'
import type { EndpointPool } from './endpoint-pool.js'
import { isReason, isTransient, KeelhaulError } from './errors.js'
import type { Network } from './network.js'
import { parseQuantity } from './receipt.js'

/** What an estimate needs to know of a call. */
export type Unestimated = { chain: string; to: Address; value?: bigint; data?: Hex; gas?: bigint }
type Requests = (readonly Unestimated[])[]
type Estimate = { gas?: Hex; error?: string; revert?: Hex }
type Place = { call: Unestimated; request: number; leg: number }

/** For how many single requests in a row a chain must give no estimate before it is asked no more. */
const outageAfter = 2
/** The error of the requests in a question that has failed as a whole. Any one of them may be to blame, or their number. */
const askFewer = Symbol('the requests cannot be estimated together')

/** The errors of the latest questions to each chain, if those were for single requests and have failed. */
type Failures = Map<string, unknown[]>

/**
 * Sets `gas` in the calls of consecutive requests, where that needs an EVM, and returns the error of each request. Each call is
 * tried after all promised legs and the calls before it.
 */
export function estimateCalls(pool: EndpointPool, network: Network, from: Address, requests: Requests) {
  const failures: Failures = new Map()
  return estimateInOrder(requests, (some) => estimateTogether(pool, network, from, some, failures))
}

/**
 * Keeps each estimate clear of the requests that fail. The other calls of such a request have run, and will not be sent, so those
 * after it are estimated again. They are taken a few at a time then, or many failures would take quadratic time. The same
 * holds after `askFewer`, and no later question has more than half as many.
 */
export async function estimateInOrder(requests: Requests, together: (some: Requests) => Promise<unknown[]>) {
  const errors: unknown[] = []
  const passed: Requests = []
  for (let size = requests.length, maxSize = size; errors.length < requests.length; ) {
    const first = errors.length
    const tried = requests.slice(first, first + size).map((calls) => calls.map((call) => ({ ...call })))
    const newErrors = (await together([...passed, ...tried])).slice(passed.length)
    for (const [i, calls] of tried.entries()) {
      if (newErrors[i] === askFewer) {
        maxSize = Math.ceil(tried.length / 2)
        break
      }
      for (const [leg, call] of (requests[first + i] ?? []).entries()) {
        const gas = calls[leg]?.gas
        if (gas !== undefined && gas !== call.gas) call.gas = gas
      }
      const error = newErrors[i]
      errors.push(error)
      if (!error) passed.push(calls)
      else if (calls.length > 1 && error instanceof KeelhaulError && error.reason === 'would_revert') break
    }
    size = Math.min(Math.max(1, 2 * (errors.length - first)), maxSize)
  }
  return errors
}

/** Asks one question for each chain, in which every call runs after all those before it. */
async function estimateTogether(pool: EndpointPool, network: Network, from: Address, requests: Requests, failures: Failures) {
  const errors: unknown[] = requests.map(() => undefined)
  // A sender has no code.
  const lacksGas = ({ call }: Place) => call.gas === undefined && ((call.data ?? '0x') !== '0x' || String(call.to).toLowerCase() !== from.toLowerCase())
  const all = requests.flatMap((calls, request) => calls.map((call, leg): Place => ({ call, request, leg })))
  const estimateOn = async (chain: string) => {
    const places = all.filter(({ call }) => call.chain === chain)
    while (places.length > 0 && !lacksGas(places.at(-1) as Place)) places.pop()
    if (places.length === 0) return
    const accept = (estimates: Estimate[]) =>
      places.map((_, i) => {
        const { gas, error, revert } = estimates[i] as Estimate
        return { gas: error ? undefined : parseQuantity(gas), error, revert }
      })
    const failed = failures.get(chain) ?? []
    const isOutage = failed.length >= outageAfter
    const areSeveral = !isOutage && new Set(places.filter(lacksGas).map(({ request }) => request)).size > 1
    const method = { name: 'keelhaul_estimateCalls', path: `chain/${chain}`, urgent: true, brief: areSeveral || failed.length > 0 }
    try {
      if (isOutage) throw failed.at(-1)
      const planned = places.map(({ call: { to, value, data, gas } }) => ({ to, value: BigInt(value ?? 0), data, gas: BigInt(gas ?? 0) }))
      for (const [i, { gas, error, revert = '0x' }] of (await pool.call(method, accept, from, planned)).entries()) {
        const place = places[i] as Place
        if (!lacksGas(place)) continue
        if (gas !== undefined) place.call.gas = gas
        else {
          const message = `would_revert: a call fails on ${chain} with "${error}", so nothing was signed; to send it all the same, give its gas`
          errors[place.request] ??= Object.assign(new KeelhaulError('would_revert', message), { leg: place.leg, revertData: revert })
        }
      }
      failures.delete(chain)
    } catch (error) {
      if (!areSeveral && isTransient(error)) failures.set(chain, [...failed, error])
      const mayBlameSome = areSeveral && !isReason(error, 'chain_lagging')
      for (const place of places.filter(lacksGas)) errors[place.request] ??= mayBlameSome ? askFewer : error
    }
  }
  await Promise.all(network.chains.filter(({ engine }) => engine === 'evm').map(({ name }) => estimateOn(name)))
  return errors
}
