# 1725. `follow record` ran on after a succession, and called an undone payment honored

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** It logged only HTTP 421. `follow chain` called right data wrong.
- **Cause:** The genesis was fetched once.
- **Fix:** Both commands ask each second whether the gateway still serves their genesis, and stop once it shows another.
- **Cost:** One small request a second.
- **Test:** `TestAnOutsiderStopsOnceItsGatewayServesAnotherGenesis`
