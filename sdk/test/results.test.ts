import { keelhaulActions, type ResultsUpdate } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import type { IncomingMessage } from 'node:http'
import type { Duplex } from 'node:stream'
import { test } from 'node:test'
import { createClient, http } from 'viem'
import { WebSocketServer } from 'ws'
import { toJson } from '../src/receipt.js'
import { sleep } from '../src/pacing.js'
import { network } from './mock-network.js'
import { serveBatches } from './support.js'

type Connection = { start: object; updates: { sent: object; summary?: string }[] }
const script = new URL('../../../client/testdata/results-stream.json', import.meta.url)
const { connections }: { connections: Connection[] } = JSON.parse(readFileSync(script, 'utf8'))

const summarize = ({ removedFrom, results, finalBlock }: ResultsUpdate) =>
  [
    ...(removedFrom ? [`removed ${removedFrom}`] : []),
    ...results.map(({ blockNumber, position, result }) => `${blockNumber}.${position}=${result?.gasUsed ?? 'none'}`),
    `final ${finalBlock}`,
  ].join(' ')

test('a stream of results resumes at its last cursor', async (t) => {
  const starts: object[] = []
  const sockets = new WebSocketServer({ noServer: true })
  const url = await serveBatches(
    t,
    ([{ id }], response) => response.end(`[{"id":${id},"result":${toJson(network)}}]`),
    (request, raw, head) =>
      sockets.handleUpgrade(request as IncomingMessage, raw as Duplex, head as Buffer, (socket) =>
        socket.on('message', (data) => {
          const { from, fromBlock } = JSON.parse(String(data)).params[1]
          const connection = connections[starts.length]
          if (connection) starts.push({ ...(from && { from }), ...(fromBlock && { fromBlock }) })
          for (const { sent } of connection?.updates ?? []) socket.send(JSON.stringify({ params: { result: sent } }))
          socket.send(JSON.stringify({ error: { message: 'the end', data: { reason: connection ? 'unavailable' : 'pruned' } } }))
        }),
      ),
  )
  const { keelhaul } = createClient({ transport: http(url) }).extend(keelhaulActions())
  const got: string[] = []
  const follow = async () => {
    for await (const update of keelhaul.watchResults({ chainId: 1, fromBlock: 5n })) got.push(summarize(update))
  }
  await assert.rejects(follow(), { reason: 'pruned' })
  assert.deepEqual(starts, connections.map(({ start }) => start))
  assert.deepEqual(got, connections.flatMap(({ updates }) => updates.flatMap(({ summary }) => summary ?? [])))
})

test('a stream of results gets pages that each take longer than a silence', async (t) => {
  let connections = 0
  const sockets = new WebSocketServer({ noServer: true })
  const url = await serveBatches(
    t,
    ([{ id }], response) => response.end(`[{"id":${id},"result":${toJson(network)}}]`),
    (request, raw, head) =>
      sockets.handleUpgrade(request as IncomingMessage, raw as Duplex, head as Buffer, (socket) =>
        socket.on('message', async () => {
          connections++
          socket.send('{"id":1,"result":"0x1"}')
          for (let block = 1n; socket.readyState === socket.OPEN; block++) {
            await sleep(5_000)
            socket.send(toJson({ params: { result: { results: [], finalBlock: block, next: '0x01' } } }), () => {})
          }
        }),
      ),
  )
  const { keelhaul } = createClient({ transport: http(url) }).extend(keelhaulActions())
  for await (const { finalBlock } of keelhaul.watchResults({ chainId: 1, signal: AbortSignal.timeout(60_000) })) if (finalBlock === 5n) break
  assert.equal(connections, 3)
})
