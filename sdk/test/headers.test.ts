import { keelhaulActions } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { createHash } from 'node:crypto'
import { test } from 'node:test'
import { createClient, http, zeroAddress } from 'viem'
import { toJson } from '../src/receipt.js'
import { network } from './mock-network.js'
import { serve } from './support.js'

test("calls carry the headers of the client's transport, and a listed gateway gets only the API key", async (t) => {
  const seen: unknown[][] = []
  const serveNetwork = (result: unknown) =>
    serve(t, ({ headers, method }, response) => {
      // A slow call makes the client probe the other gateway. Such a probe counts only if it has what it should not.
      const isCleanProbe = method === 'GET' && !headers['x-proxy'] && [apiKey, undefined].includes(headers.authorization)
      if (!isCleanProbe) seen.push([headers.authorization, headers['x-proxy']])
      response.end(`[{"id":0,"result":${toJson(result)}}]`)
    })
  const listed = await serveNetwork([])
  const given = await serveNetwork({ ...network, gateways: [listed] })
  const apiKey = 'Bearer 6ZKQ4UJ2N7XW3HBDLMRT5YACEF'
  for (const [Authorization, passedOn] of [[apiKey, apiKey] as const, ["Bearer a-proxy's-token", undefined] as const]) {
    const fetchOptions = { headers: { Authorization, 'X-Proxy': 'secret' } }
    const { keelhaul } = createClient({ transport: http(given, { fetchOptions }) }).extend(keelhaulActions())
    await keelhaul.getNetwork()
    await keelhaul.getSlots() // Only the listed gateway answers with slots.
    assert.deepEqual(seen.splice(0), [
      [Authorization, 'secret'],
      [Authorization, 'secret'],
      [passedOn, undefined],
    ])
  }
})

test("a listed gateway and a member get the transport's dispatcher, and none of its login", async (t) => {
  const [dispatcher, seen] = [{}, [] as unknown[]]
  t.mock.method(globalThis, 'fetch', async (url: string, init: { dispatcher: object; headers: Record<string, string> }) => {
    const { hostname } = new URL(url)
    seen.push([hostname, init.dispatcher === dispatcher, init.headers.authorization])
    const result = { given: { ...network, gateways: ['http://listed'] }, listed: [], member: 0n }[hostname]
    return new Response(`[{"id":0,"result":${toJson(result)}}]`)
  })
  const transport = http('http://desk:secret@given', { fetchOptions: { dispatcher } as RequestInit })
  const { keelhaul } = createClient({ transport }).extend(keelhaulActions({ settlement: ['http://member'] }))
  await keelhaul.getNetwork()
  await keelhaul.getSlots() // Only the listed gateway answers with slots.
  await keelhaul.getBalance({ address: zeroAddress })
  const given = ['given', true, `Basic ${btoa('desk:secret')}`]
  assert.deepEqual(seen.slice(0, 4), [given, given, ['listed', true, undefined], ['member', true, undefined]])
})

test('a listed gateway gets a Bearer key of any form, once a gateway has named it', async (t) => {
  const key = '0x3f9c2a7be1d04c58a6b7c8d9e0f1a2b3'
  const Authorization = `Bearer ${key}`
  let passedOn: string | undefined
  const listed = await serve(t, ({ headers }, response) => {
    passedOn = headers.authorization
    response.end('[{"id":0,"result":[]}]')
  })
  for (const seenByGateway of [key, "a proxy's own key"]) {
    const apiKeyId = createHash('sha256').update(seenByGateway).digest('hex').slice(0, 16)
    const listing = toJson({ ...network, gateways: [listed], apiKeyId })
    const given = await serve(t, (_, response) => response.end(`[{"id":0,"result":${listing}}]`))
    const transport = http(given, { fetchOptions: { headers: { Authorization } } })
    const { keelhaul } = createClient({ transport }).extend(keelhaulActions())
    await keelhaul.getNetwork()
    await keelhaul.getSlots() // Only the listed gateway answers with slots.
    assert.equal(passedOn, seenByGateway === key ? Authorization : undefined)
  }
})
