# 328. The TypeScript SDK drops the API key in a transport's header

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** In a test. With `Authorization: Bearer` in the `fetchOptions` of viem's transport, the SDK's own
  calls went out without it, and so would get the rate of an anonymous address.
- **Cause:** The SDK took only the URL from the transport.
- **Fix:** It sends the transport's headers to that gateway, and a Bearer key to the listed gateways too, as it does a
  `?key=`. Gateways that are named in the SDK's own configuration get no headers, since they may be other hosts.
- **Cost:** none
- **Test:** "calls carry the headers of the client's transport, and a listed gateway gets only the API key" in the SDK,
  which fails without the fix.
