package process

import "testing"

func TestEachProcessHasItsOwnValue(t *testing.T) {
	counter := Local(func() *int { return new(int) })
	*counter() += 1
	for _, name := range []string{"a", "b", "a"} {
		Current = func() any { return name }
		*counter() += 10
	}
	ofA := *counter()
	Current = nil
	if ofA != 20 || *counter() != 1 {
		t.Errorf("a simulated process counted %d and the real one %d, want 20 and 1", ofA, *counter())
	}
}
