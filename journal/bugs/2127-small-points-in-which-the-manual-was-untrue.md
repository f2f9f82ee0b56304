# 2127. Small points in which the manual was untrue or silent

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** `send` exits with 1, and not 80, for mistakes such as `--quote --wait`. The changelog left out that
  the SDK refuses a creation with value. The late repeat of a paid request on a removed chain gets `pruned` or
  `outcome_unknown`, while a look-up says `final`.
- **Cause:** `send` makes those checks after its flags are parsed. Neither client looks a transaction up to settle a
  repeat.
- **Fix:** Those mistakes give 80. After `pruned`, both clients look the transactions up in the record, and say
  `already_included`. The changelog and the manual have the missing lines.
- **Test:** `TestEveryMistakeInTheFlagsOfSendExitsWith80`, `TestAForgottenRequestIsLookedUpInTheRecord`
