package ratelimit

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyFrequentRefusalsAddToTheLoad(t *testing.T) {
	for _, c := range []struct {
		name        string
		count       int
		every       time.Duration
		least, most int64
	}{
		{"none", 0, 0, 0, 0},
		{"a few at once", 10, 0, 0, 0},
		{"50 a second", 500, 20 * time.Millisecond, 0, 0},
		{"400 a second", 4000, 2500 * time.Microsecond, 850, 950},
	} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(clockOrigin) + time.Second) // The test's clock starts in the year 2000.
			address := new(principal)
			refused, neighbour := &Client{principal: address}, &Client{principal: address, conn: new(conn)}
			for range c.count {
				refused.NoteRefusal()
				time.Sleep(c.every)
			}
			load := neighbour.Begin(0)
			if load.AllConnections < c.least || load.AllConnections > c.most || load.Connection != 0 {
				t.Errorf("%s: the load is %+v", c.name, load)
			}
			time.Sleep(time.Second)
			load = neighbour.Begin(0)
			if load.AllConnections != 0 {
				t.Errorf("%s: a second later, the load is %+v", c.name, load)
			}
		})
	}
}
