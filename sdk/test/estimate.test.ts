import assert from 'node:assert/strict'
import { test } from 'node:test'
import { zeroAddress } from 'viem'
import { KeelhaulError } from '../src/errors.js'
import { estimateInOrder, type Unestimated } from '../src/estimate.js'

test('a failed request leaves no trace in later estimates', async () => {
  // Each call succeeds only if its value is the number of those that have succeeded before it.
  const count = async (requests: (readonly Unestimated[])[]) => {
    let counted = 0n
    return requests.map((calls) => {
      let error: unknown
      for (const call of calls) {
        if (call.value === counted) call.gas = ++counted
        else error = new KeelhaulError('would_revert', 'would_revert')
      }
      return error
    })
  }
  const at = (value: number): Unestimated => ({ chain: 'quay', to: zeroAddress, value: BigInt(value) })
  const requests = [[0], [1, 9], [1], [9], [2, 9], [3], [2, 3]].map((values) => values.map(at))
  const errors = await estimateInOrder(requests, count)
  assert.deepEqual(
    requests.map((calls, i) => (errors[i] ? 0n : calls[0]?.gas)),
    [1n, 0n, 2n, 0n, 0n, 0n, 3n],
  )
})
