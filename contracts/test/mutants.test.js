// `go test ./e2e/wallet` writes the mutated receipts, with settlement's judgment of each, and runs this test.
import { parseReceipt, verifyReceipt } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { deploy, forSolidity } from './evm.js'

const { domain, signers, mutants } = JSON.parse(readFileSync(process.env.MUTANTS, 'utf8'))
const network = { domain: { chainId: BigInt(domain.chainId), salt: domain.salt }, signers }

/** Returns the names of the mutants of which `verify` judges otherwise than settlement. */
async function disagreements(mutants, verify) {
  const names = []
  for (const { name, receipt, claimable } of mutants) {
    const accepted = await verify(receipt).then(Boolean, () => false)
    if (accepted !== claimable) names.push(name)
  }
  return names
}

test('the TypeScript client accepts what settlement accepts', async () => {
  assert.deepEqual(await disagreements(mutants, async (wire) => verifyReceipt(network, parseReceipt(wire))), [])
})

test('the Solidity library accepts what settlement accepts', async () => {
  const meter = await deploy('Meter', signers)
  // A contract is given values and not text. They are read without the client's limits, so that its own are tested.
  const numbers = /^(sequence|penalty|deadline|chainId|blockNumber|position|epoch|firstSequence|count)$/
  const values = (wire) => JSON.parse(JSON.stringify(wire), (key, value) => (numbers.test(key) ? BigInt(value) : value))
  const verify = (wire) => meter.read.verify([forSolidity(values(wire)), network.domain.chainId, domain.salt])
  const ofValues = mutants.filter(({ name }) => !name.includes(' at byte '))
  assert.deepEqual(await disagreements(ofValues, verify), [])
})
