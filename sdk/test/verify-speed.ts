// Prints how many receipts a second of processor time verifies, for batches of several sizes: node dist/test/verify-speed.js.
import { concat, type Hash, keccak256, toHex, zeroAddress } from 'viem'
import { generatePrivateKey, privateKeyToAccount } from 'viem/accounts'
import { hashBatch, hashPromise, type Receipt, verifyReceipt } from '../src/index.js'

const signer = privateKeyToAccount(generatePrivateKey())
const network = { domain: { chainId: 1n, salt: keccak256('0x') }, signers: [signer.address] }
let next = 1n

/** `count` is a power of two. */
async function batchOf(count: number): Promise<Receipt[]> {
  const firstSequence = next
  const promises = Array.from({ length: count }, () => {
    const txHash = keccak256(toHex(next))
    const legs = [{ chainId: 2n, blockNumber: 3n, position: 0, txHash }]
    return { sequence: next++, requestId: txHash, beneficiary: zeroAddress, penalty: 1n, deadline: 9n, legs }
  })
  const proofs = promises.map((): Hash[] => [])
  let level = promises.map(hashPromise)
  for (let depth = 0; level.length > 1; depth++) {
    const below = level
    proofs.forEach((proof, i) => proof.push(below[(i >> depth) ^ 1] as Hash))
    level = Array.from({ length: below.length / 2 }, (_, i) => keccak256(concat(below.slice(2 * i, 2 * i + 2).sort())))
  }
  const batch = { epoch: 1n, firstSequence, count, root: level[0] as Hash }
  const signature = await signer.sign({ hash: hashBatch(network.domain, batch) })
  return promises.map((promise, i) => ({ promise, batch, signature, proof: proofs[i] as Hash[] }))
}

for (const [count, batches] of [[1, 500], [16, 200], [256, 20]] as const) {
  const receipts = (await Promise.all(Array.from({ length: batches }, () => batchOf(count)))).flat()
  const before = process.cpuUsage()
  for (const receipt of receipts) await verifyReceipt(network, receipt)
  const { user, system } = process.cpuUsage(before)
  console.log(`batches of ${count}: ${Math.round((receipts.length * 1e6) / (user + system))} a second`)
}
