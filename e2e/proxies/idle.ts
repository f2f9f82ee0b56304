// This test keeps a subscription quiet for longer than nginx's idle timeout, which is its argument.
import assert from 'node:assert/strict'
import { once } from 'node:events'
import { test } from 'node:test'
import { setTimeout as sleep } from 'node:timers/promises'
import { createWalletClient, http } from 'viem'
import { WebSocket } from 'ws'
import { keelhaulActions } from '../../sdk/src/index.js'
import { ferrow, friend, gateway, newAccount, withoutLogin } from './route.js'

const idleMs = 1000 * Number.parseInt(process.argv[2] ?? '') + 5000

test('a quiet subscription outlasts the idle timeout, and so does a quiet client', async (t) => {
  const account = newAccount()
  const { keelhaul } = createWalletClient({ account, transport: http(ferrow) }).extend(keelhaulActions())
  await keelhaul.getNetwork()
  const { url, authorization } = withoutLogin(gateway)
  const socket = new WebSocket(url.replace('http', 'ws'), { headers: { authorization } })
  t.after(() => socket.terminate())
  await once(socket, 'open')
  const params = ['promises', { beneficiary: account.address }]
  socket.send(JSON.stringify({ jsonrpc: '2.0', id: 1, method: 'keelhaul_subscribe', params }))
  await once(socket, 'message')
  await sleep(idleMs)
  assert.equal(socket.readyState, WebSocket.OPEN)
  const notified = once(socket, 'message')
  const { promise } = await keelhaul.send({ calls: [{ chain: 'ferrow', to: friend, value: 1n }] })
  assert.match(String(await notified), new RegExp(promise.requestId))
})
