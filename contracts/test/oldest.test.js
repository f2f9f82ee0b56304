import assert from 'node:assert/strict'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import oldest from 'solc-oldest'
import { compileWith } from './compile.js'

test('the example compiles with the oldest Solidity that the README and the library name', () => {
  const [version] = oldest.version().split('+')
  const read = (path) => readFileSync(new URL(path, import.meta.url), 'utf8')
  assert.ok(read('../README.md').includes(`Solidity ${version} or later`))
  assert.ok(read('../Keelhaul.sol').includes(`pragma solidity ^${version};`))
  assert.ok(compileWith(oldest, '../examples/Bridge.sol').Bridge.evm.bytecode.object)
})
