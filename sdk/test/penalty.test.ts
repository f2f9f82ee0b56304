import assert from 'node:assert/strict'
import { test } from 'node:test'
import { counted, penaltyRange } from '../src/penalty.js'
import { readCases } from './support.js'

type Case = { name: string; fees: bigint; baseFees: bigint; penalty?: bigint; minPenalty?: bigint; least: bigint; most: bigint }

const rates = { penaltyMultiple: 10n, maxPenalty: 1000n, largePenalty: 100n }

for (const { name, fees, baseFees, least, most, ...terms } of readCases<Case>('penalties.json'))
  test(`the range of the penalty with ${name}`, () => {
    assert.deepEqual(penaltyRange(rates, { fees, baseFees }, terms), { least, most })
  })

test("a chain's own ether does not count beside another's surety", () => {
  const joined = { chainId: 1n, ownEther: true, surety: true }
  assert.equal(counted([joined, { chainId: 2n }], [100n, 3n]), 103n)
  assert.equal(counted([joined, { chainId: 2n, surety: true }], [100n, 3n]), 3n)
})
