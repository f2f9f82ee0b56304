# 1860. The renewal of a gateway's certificate could lose a receipt

- **State:** fixed
- **Found by:** seed 141 of the simulation of whole nodes, at `a0d756b4`
- **How it showed:** On a healthy network, a request for a distant chain got `outcome_unknown` after 5 s.
- **Cause:** The gateway replaced its connection 60 ms after the request, just when the deferred receipt was due. By
  reading, the sequencer ends the old connection with what is on it, and the gateway usually hears no hangup. No timer
  resends a deferred request.
- **Fix:** A gateway takes a renewal for a hangup, and so sends its open requests again. The seed proves little, since
  any change of code changes its story.
- **Cost:** A renewal delays requests until the next heartbeat, at most 25 ms.
- **Test:** `TestAGatewayLearnsThatARenewalMayHaveLostAnswers`
