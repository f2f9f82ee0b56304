import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { createRequire } from 'node:module'
import solc from 'solc'

const require = createRequire(import.meta.url)

/** Returns the contracts in these files, by name. A path is absolute, or relative to this file. */
export const compile = (...paths) => compileWith(solc, ...paths)

/** Is `compile` with another version of the compiler. */
export function compileWith(compiler, ...paths) {
  const read = (path) => readFileSync(require.resolve(path), 'utf8')
  const input = {
    language: 'Solidity',
    sources: Object.fromEntries(paths.map((path) => [path, { content: read(path) }])),
    settings: {
      evmVersion: 'cancun',
      optimizer: { enabled: true },
      outputSelection: { '*': { '*': ['abi', 'evm.bytecode.object'] } },
    },
  }
  const output = JSON.parse(compiler.compile(JSON.stringify(input), { import: (path) => ({ contents: read(path) }) }))
  const ours = (output.errors ?? []).filter(
    (e) => e.severity === 'error' || !e.sourceLocation?.file.startsWith('@openzeppelin'),
  )
  assert.deepEqual(
    ours.map((e) => e.formattedMessage),
    [],
  )
  return Object.assign({}, ...Object.values(output.contracts))
}
