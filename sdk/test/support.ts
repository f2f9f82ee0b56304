import { hashBatch, hashPromise, type Domain, type Receipt, type Statement } from '@keelhaul/sdk'
import { createServer, type RequestListener } from 'node:http'
import type { AddressInfo } from 'node:net'
import type { TestContext } from 'node:test'
import type { PrivateKeyAccount } from 'viem'

/** Signs any promise, in a batch of its own. */
export async function sign(signer: PrivateKeyAccount, domain: Domain, promise: Statement): Promise<Receipt> {
  const batch = { epoch: 1n, firstSequence: promise.sequence, count: 1, root: hashPromise(promise) }
  return { promise, batch, proof: [], signature: await signer.sign({ hash: hashBatch(domain, batch) }) }
}

/** Serves HTTP until the test ends, and returns the URL. */
export async function serve(t: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener)
  await new Promise<void>((resolve) => server.listen(0, '127.0.0.1', resolve))
  t.after(() => server.close().closeAllConnections())
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`
}
