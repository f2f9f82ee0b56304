# 1721. A successor called the receipts of a deleted key invalid

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A key was changed twice after the last backup, and a claim got `invalid_receipt`.
- **Cause:** Keys that only lost blocks had added were known by their private keys' files.
- **Fix:** Each key's address goes into `notes.json` when it is drawn or replaced, and before it is registered.
- **Cost:** One more file in the configuration.
- **Test:** `TestEachReplacedSigningKeyIsNoted`, `TestTheReceiptsOfADeletedKeyBindInASuccessor`
