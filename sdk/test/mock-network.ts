import './virtual-clock.js'
import { InvalidReceiptError, keelhaulActions, type Network, type Reason } from '@keelhaul/sdk'
import { readFileSync } from 'node:fs'
import { type TestContext } from 'node:test'
import { createClient, http, toHex } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { type Methods, serveBatches, serveMethods } from './support.js'

export const vectors = JSON.parse(readFileSync(new URL('../../../promise/testdata/receipts.json', import.meta.url), 'utf8'))
export const signer = privateKeyToAccount(generatePrivateKey())
export const domain = { chainId: BigInt(vectors.domain.chainId), salt: vectors.domain.salt }
// The vectors promise block 41, which is the next block to seal. Settlement has had no outage.
export const genesisTimeMs = BigInt(Date.now() - 81_000)
export const network: Network = {
  domain,
  signers: [...vectors.signers, signer.address],
  genesisTimeMs,
  slotMs: 2000n,
  settlementBlockMs: 1000n,
  penaltyMultiple: 10n,
  maxPenalty: 10n ** 18n,
  graceBlocks: 30n,
  claimWindow: 300n,
  chains: [1n, 2n, 3n, 4n, 5n, 6n].map((i) => ({
    name: `${i}`,
    chainId: domain.chainId + i,
    gasLimit: 0n,
    baseFee: 10n ** 8n,
    offsetMs: 0n,
  })),
  settlement: { number: 80n, timeMs: genesisTimeMs + 80_000n },
}
export const [{ txs, receipt: good }] = vectors.valid

/**
 * Starts a gateway that answers with each item of `script` in turn, and then repeats the last item. It answers
 * `keelhaul_network` and `keelhaul_slots` outside the script.
 */
export function gateway(t: TestContext, ...script: (Reason | 'crash' | 'silence' | object)[]) {
  return serveBatches(t, ([{ id, method }], response) => {
    const described = JSON.parse(JSON.stringify(network, (_, v) => (typeof v === 'bigint' ? toHex(v) : v)))
    const unscripted = { keelhaul_network: described, keelhaul_slots: [] }[method]
    const answer = unscripted ?? (script.length > 1 ? script.shift() : script[0])
    if (answer === 'crash') response.destroy()
    else if (typeof answer === 'object') response.end(JSON.stringify([{ id, result: answer }]))
    else if (answer !== 'silence')
      response.end(JSON.stringify([{ id, error: { message: answer, data: { reason: answer } } }]))
  })
}

export async function connect(t: TestContext, ...scripts: Parameters<typeof gateway>[1][][]) {
  const gateways = await Promise.all(scripts.map((script) => gateway(t, ...script)))
  return createClient({ transport: http(gateways[0]) }).extend(keelhaulActions({ gateways })).keelhaul
}

/** Matches the error of a call that got only receipts with that flaw. */
export const hasFlaw = (flaw: InvalidReceiptError['flaw']) => (error: Error) =>
  error.cause instanceof InvalidReceiptError && error.cause.flaw === flaw

/** Returns a client of one node that has these methods, and `keelhaul_network` unless they replace it. */
export async function clientOf(t: TestContext, methods: Methods) {
  const url = await serveMethods(t, { keelhaul_network: () => network, ...methods })
  return createClient({ transport: http(url) }).extend(keelhaulActions()).keelhaul
}
