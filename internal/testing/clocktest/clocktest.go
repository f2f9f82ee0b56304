// Package clocktest makes readings of the clock that package time cannot.
package clocktest

import (
	"testing"
	"time"
	"unsafe"
)

// Suspend returns a time whose wall clock is d after now, and whose monotonic clock has not moved, as after the
// suspension of a machine. now must have a monotonic reading. Suspend sets that reading by the layout of time.Time, and
// checks the result.
func Suspend(t testing.TB, now time.Time, d time.Duration) time.Time {
	t.Helper()
	type layout struct {
		_         uint64
		monotonic int64
		_         *time.Location
	}
	later := now.Add(d)
	(*layout)(unsafe.Pointer(&later)).monotonic -= int64(d)
	if later.Sub(now) != 0 || later.Round(0).Sub(now.Round(0)) != d {
		t.Fatal("the layout of time.Time has changed")
	}
	return later
}
