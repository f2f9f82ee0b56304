import assert from 'node:assert/strict'
import { test } from 'node:test'
import { EndpointPool, RpcCall } from '../src/endpoint-pool.js'
import { isReason } from '../src/errors.js'
import { clientOf, good, txs } from './mock-network.js'
import { scripted, serveMethods } from './support.js'

const late = (reason: string) => ({ error: { message: reason, data: { reason, limitsPassed: true } } })

test('a new request expires although the gateway is in doubt', async (t) => {
  for (const [isNew, mayHaveRun, expires] of [[true, false, true], [true, true, false], [false, false, false]] as const) {
    const pool = new EndpointPool([await serveMethods(t, { write: scripted(late('unavailable'), '0x1') })])
    const call = Object.assign(new RpcCall([], String, mayHaveRun), { isNew })
    await pool.batch({ name: 'write', writes: true }, [call])
    assert.equal(isReason(call.outcome.error, 'expired'), expires)
  }
})

test('what takes the place of expired settles an unknown outcome', async (t) => {
  for (const [answer, reason] of [['promise_broken', 'promise_broken'], [late('pruned'), 'pruned'], ['pruned', 'outcome_unknown']]) {
    const client = await clientOf(t, { keelhaul_promise: scripted('outcome_unknown', answer), keelhaul_getTransactionStatus: () => null })
    await assert.rejects(client.promise({ txs }), { reason })
  }
})

test('a forgotten request is looked up in the record', async (t) => {
  for (const [stage, reason] of [['final', 'already_included'], ['broken', 'outcome_unknown']]) {
    const client = await clientOf(t, {
      keelhaul_promise: scripted('outcome_unknown', 'pruned'),
      keelhaul_getTransactionStatus: () => ({ stage, paid: '0x0', receipt: { promise: good.promise } }),
    })
    await assert.rejects(client.promise({ txs }), { reason })
  }
})
