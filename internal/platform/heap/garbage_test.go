package heap

import "testing"

func TestMemoryWithoutPointersMakesRoomForLittleGarbage(t *testing.T) {
	const garbage, ballast = 128, 512 // in MiB, as all figures here
	for _, test := range []struct{ live, withPointers, least, most uint64 }{
		{200, 20, 178, 178}, {1700, 80, 256, 280}, {1700, 1000, 553, 553},
	} {
		all := test.live + ballast
		allowed := all * uint64(percentFor(garbage<<20, all<<20, test.withPointers<<20)) / 100
		if allowed < test.least || allowed > test.most {
			t.Errorf("%+v allows %d MiB of garbage", test, allowed)
		}
	}
}
