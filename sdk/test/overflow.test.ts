import './virtual-clock.js'
import assert from 'node:assert/strict'
import { createHash } from 'node:crypto'
import type { IncomingMessage } from 'node:http'
import type { Socket } from 'node:net'
import { type TestContext, test } from 'node:test'
import { Link } from '../src/link.js'
import { Overflow } from '../src/overflow.js'
import { sleep, Turns } from '../src/pacing.js'
import { serve } from './support.js'

/** Answers a WebSocket's handshake, and nothing after it, like a gateway that is then paused. */
function acceptSilently(request: IncomingMessage, socket: Socket) {
  const key = `${request.headers['sec-websocket-key']}258EAFA5-E914-47DA-95CA-C5AB0DC85B11` // RFC 6455
  const accept = `Sec-WebSocket-Accept: ${createHash('sha1').update(key).digest('base64')}`
  socket.resume().write(`HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n${accept}\r\n\r\n`)
}

/** Serves WebSockets, and gives `upgrade` the number of each handshake. */
async function serveSockets(t: TestContext, upgrade: (request: IncomingMessage, socket: Socket, number: number) => void) {
  const sockets: Socket[] = []
  const url = await serve(t, assert.fail as () => void, (request, socket) => {
    upgrade(request as IncomingMessage, socket as Socket, sockets.push((socket as Socket).on('error', () => {})))
  })
  t.after(() => sockets.forEach((socket) => socket.destroy()))
  return { url, sockets }
}

/** Sends attempts that stay unanswered, until one has lent its turn. Then it ends them, and reports whether one did. */
async function lendsATurn(url: string): Promise<boolean> {
  const [overflow, ending] = [new Overflow(), new AbortController()]
  const state = { hasLent: false, answer: (_: string) => {} }
  const answered = new Promise<string>((resolve) => (state.answer = resolve))
  const attempts: Promise<unknown>[] = []
  for (const end = Date.now() + 20_000; !state.hasLent && Date.now() < end; await sleep(200)) {
    const turns = new Turns(1)
    const attempt = { target: { link: new Link(url), path: undefined }, body: '[]', signal: ending.signal, turns }
    attempts.push(turns.take(() => overflow.send(attempt, () => answered)))
    attempts.push(turns.take(async () => (state.hasLent = true)))
  }
  const { hasLent } = state
  state.answer('[]')
  ending.abort()
  await Promise.allSettled(attempts)
  return hasLent
}

test('a WebSocket that has failed to open is tried again while requests wait', async (t) => {
  const { url } = await serveSockets(t, (request, socket, number) =>
    number === 1 ? socket.destroy() : acceptSilently(request, socket),
  )
  assert.ok(await lendsATurn(url))
})

test('a silent gateway cannot keep a WebSocket open, and with it the program', async (t) => {
  const { url, sockets } = await serveSockets(t, acceptSilently)
  assert.ok(await lendsATurn(url))
  const isOpen = (socket: Socket) => !socket.readableEnded && !socket.destroyed
  for (const end = Date.now() + 20_000; sockets.some(isOpen); await sleep(10)) assert.ok(Date.now() < end)
})
