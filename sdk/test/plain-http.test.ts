// No call is made here: a URL is judged when the client is made.
import { keelhaulActions } from '@keelhaul/sdk'
import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { createClient, http } from 'viem'
import { EndpointPool } from '../src/endpoint-pool.js'

const urls: { exposed: string[]; safe: string[] } = JSON.parse(readFileSync(new URL('../../../promise/testdata/urls.json', import.meta.url), 'utf8'))
const byTransport = (url: string) => createClient({ transport: http(url) }).extend(keelhaulActions())
const byList = (url: string) => createClient({ transport: http('https://127.0.0.1') }).extend(keelhaulActions({ gateways: ['https://127.0.0.1', url] }))

test('plain HTTP beyond a private network needs consent', () => {
  for (const connect of [byTransport, byList]) {
    for (const url of urls.exposed) {
      assert.throws(() => connect(url), /could forge receipts/, url)
      connect(`${url.split('?')[0]}?key=A&insecure`)
    }
    for (const url of urls.safe) connect(url)
  }
})

test('no listed gateway is less secure than the given one', () => {
  const gateways = ['https://a.example.com/', 'http://10.0.0.2/', 'http://b.example.com/']
  for (const [given, taken] of [['https://10.0.0.1', 1], ['http://10.0.0.1', 2], ['http://10.0.0.1?insecure', 3]] as const) {
    const pool = new EndpointPool([given])
    pool.setListed({ gateways })
    assert.deepEqual(new Set(pool.links.slice(1).map(({ id }) => id)), new Set(gateways.slice(0, taken)))
  }
})
