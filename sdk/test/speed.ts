// Times the SDK against a gateway: node dist/test/speed.js GATEWAY BUNDLES AT_ONCE. It prints each wait, and the
// processor time, in milliseconds. BenchmarkWaysIn in e2e runs it.
import { createWalletClient, http } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { keelhaulActions } from '../src/index.js'

const [gateway, bundles, atOnce] = process.argv.slice(2)
const account = privateKeyToAccount(generatePrivateKey())
const client = createWalletClient({ account, transport: http(`${gateway}/chain/ferrow`) }).extend(keelhaulActions())
const calls = ['ferrow', 'quay'].map((chain) => ({ chain, to: account.address, value: 1n }))

async function sendAll(): Promise<number[]> {
  const waitsMs = []
  for (let sent = 0; sent < Number(bundles); sent += Number(atOnce)) {
    const began = performance.now()
    await Promise.all(Array.from({ length: Number(atOnce) }, () => client.keelhaul.send({ calls })))
    waitsMs.push(performance.now() - began)
  }
  return waitsMs
}

await sendAll() // This warms up the compiler.
const before = process.cpuUsage()
const waitsMs = await sendAll()
const { user, system } = process.cpuUsage(before)
console.log(JSON.stringify({ waitsMs, cpuMs: (user + system) / 1000 }))
