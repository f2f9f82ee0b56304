package heap

import "testing"

func TestAPoolGivesEnoughAndLessThanTwiceAsMuch(t *testing.T) {
	var pool SizedPool[[]byte]
	sizes := []int{1 << 20, 600_000, 1 << 19, 70_000, 4097, 4096, 3000, 2, 1}
	for _, size := range sizes {
		pool.Put(new(make([]byte, size)), size)
	}
	for range 2 {
		for _, bytes := range sizes {
			got := pool.Get(bytes, func(size int) *[]byte { return new(make([]byte, size)) })
			if len(*got) < bytes || len(*got) >= 2*bytes {
				t.Errorf("%d bytes were asked for, and %d were given", bytes, len(*got))
			}
			pool.Put(got, len(*got))
		}
	}
}
