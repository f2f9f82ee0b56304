# 2421. A second `cancel` says that the original has landed when the first cancellation has

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The manual and the command say to go on by giving the originals and the earlier call's transactions. When the
  earlier cancellation then had the nonce, the answer was `original`, `already_included` and "The originals have landed". So a
  payment that could never land was reported as made, by both clients and the command.
- **Cause:** Every given transaction counted as an original.
- **Fix:** The first given transaction with a nonce is the original, and so is a later one with the same recipient, value and data.
  Any other is the `replacement` if it does what this call asks for, and otherwise `other`.
- **Cost:** The order of the given transactions now matters. A repeat without the earlier transactions still cannot know them, and
  says `other`, or `mixed` or `replacement` if it happens to sign the same ones. None of those says that an original has landed, and `other` is true:
  nothing in a cancellation's bytes tells which process has signed it.
- **Test:** Three cases of `promise/testdata/replacements.json`, which both clients play.
