# 500. Commands that edit network.toml erase the operator's comments

- **State:** fixed
- **Found by:** an independent review
- **How it showed:** `admin replace` dropped a comment, and kept no copy.
- **Cause:** The file was written from its decoded values.
- **Fix:** Every comment is carried over to its table or key.
- **Cost:** none
- **Test:** `TestEditsKeepTheOperatorsComments`
