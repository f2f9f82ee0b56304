# 369. `keelhaul send --tx ""` confirms a payment that it never made, and `verify --tx ""` calls any receipt valid

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With an empty variable in a script, `send` made a transfer of a random key and exited with 0, and
  `verify` skipped its check. `--key ""` paid from a key that was thrown away. A mistyped `--to` was paid in spite of
  its checksum, and of two `--to` the first was dropped.
- **Cause:** The commands took an empty flag for one that was not given, ignored the case of an address, and kept the
  last value of a repeated flag.
- **Fix:** The four commands refuse an empty argument, and a second value for a flag that takes one. `send` refuses an
  empty `KEELHAUL_PRIVATE_KEY`, and an address in mixed case whose checksum is wrong. `verify` refuses `--salt` without
  `--tx`.
- **Cost:** Empty call data is written `--data 0x`.
- **Test:** `TestArgumentsThatWouldMakeACommandDoSomethingElseAreRefused`, which fails without the fix.
