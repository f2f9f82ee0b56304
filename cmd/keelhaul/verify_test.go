package main

import "testing"

func TestVerifyReadsThePenaltyAsACapBesideAMinimum(t *testing.T) {
	var c verifyCmd
	if err := c.MinPenalty.UnmarshalText([]byte("0.5")); err != nil {
		t.Fatal(err)
	}
	if least := c.request().MinPenalty; least == nil || least.Uint64() != 5e17 {
		t.Errorf("the receipt is checked against the minimum %v", least)
	}
}
