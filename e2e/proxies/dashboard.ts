// This script opens the dashboard on one route, looks a promise up, and prints what the page says of it. Its argument is
// the path of Chromium.
import assert from 'node:assert/strict'
import { chromium } from 'playwright-core'
import { createWalletClient, http } from 'viem'
import { keelhaulActions } from '../../sdk/src/index.js'
import { ferrow, fetchOptions, friend, gateway, newAccount, proxy, withoutLogin } from './route.js'

const client = createWalletClient({ account: newAccount(), transport: http(ferrow, { fetchOptions }) })
const { promise } = await client.extend(keelhaulActions()).keelhaul.send({ calls: [{ chain: 'quay', to: friend, value: 1n }] })

// Chromium refuses the host that the other clients use. This is the same server.
const dashboard = `${gateway.replace('0.0.0.0', '127.0.0.2').replace(/\/$/, '')}/dashboard`
const outgoing = proxy ? withoutLogin(proxy) : undefined
const browser = await chromium.launch({ executablePath: process.argv[2], proxy: outgoing && { ...outgoing, server: outgoing.url } })
try {
  // Playwright answers every challenge with one login, so with an outgoing proxy the gateway's goes in a header.
  const extraHTTPHeaders = outgoing && { authorization: withoutLogin(gateway).authorization }
  const page = await browser.newPage({ ignoreHTTPSErrors: true, extraHTTPHeaders })
  page.setDefaultTimeout(90_000)
  const problems: string[] = []
  page.on('pageerror', (error) => problems.push(error.message))
  assert.equal((await page.goto(dashboard))?.status(), 200)
  await page.locator('#health.good').waitFor()
  await page.fill('#lookup input', promise.requestId)
  await page.click('#lookup button')
  await page.locator('#trace .good', { hasText: 'Honored' }).waitFor()
  await page.locator('#trace li', { hasText: 'landed, and final' }).waitFor()
  assert.deepEqual(problems, [])
  console.log(await page.locator('#trace').innerText())
} finally {
  await browser.close()
}
