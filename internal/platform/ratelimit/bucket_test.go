package ratelimit

import (
	"net"
	"testing"
	"time"
)

func TestABucketGivesABurstAndThenItsRate(t *testing.T) {
	var b bucket
	taken, start := 0, time.Now()
	for ms := range 10_000 {
		for b.take(start.Add(time.Duration(ms)*time.Millisecond), 1, 100) {
			taken++
		}
	}
	if taken != 1100 {
		t.Fatalf("took %d in ten seconds, at 100 a second", taken)
	}
}

func TestAnIPv6NetworkIsOneAddress(t *testing.T) {
	of := func(ip string) [16]byte { return addressKey(net.ParseIP(ip)) }
	splitsANetwork := of("2001:db8::1") != of("2001:db8::2")
	joinsTwoNetworks := of("2001:db8::1") == of("2001:db8:0:1::1")
	joinsIPv4Addresses := of("10.0.0.1") == of("10.0.0.2")
	if splitsANetwork || joinsTwoNetworks || joinsIPv4Addresses {
		t.Fatal("addresses are grouped wrongly")
	}
}
