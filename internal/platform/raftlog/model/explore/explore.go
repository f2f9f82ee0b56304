// Package explore visits every state of a model, breadth first.
package explore

import (
	"fmt"
	"slices"
	"strings"
)

// A Step is one thing that may happen in a state of type S.
type Step[S any] struct {
	Name string
	// Do changes the state, or reports that the step is impossible. It is run once for each way to make its Choices.
	Do func(*S, *Choices) (isPossible bool)
}

// A Model is a graph of states.
type Model[S any] struct {
	Initial S
	Steps   []Step[S]
	// Hash tells states apart. Of the states with one hash, only the first is visited.
	Hash func(*S) uint64
	// Check returns the promise that a state breaks, or nil.
	Check func(*S) error
}

const (
	bitsPerChoice = 3
	maxOptions    = 1 << bitsPerChoice
	maxChoices    = 64 / bitsPerChoice
)

// Choices lets one step go several ways. The zero value always picks the first.
type Choices struct {
	picks   uint64 // picks has bitsPerChoice for each choice.
	made    int
	options [maxChoices]uint8
	story   *strings.Builder
}

// Pick returns a number below options.
func (c *Choices) Pick(options int) int {
	if options == 1 {
		return 0
	}
	if options > maxOptions {
		panic("too many options")
	}
	c.options[c.made] = uint8(options)
	c.made++
	return c.pick(c.made - 1)
}

func (c *Choices) pick(i int) int { return int(c.picks >> (bitsPerChoice * i) % maxOptions) }

// Maybe is a Pick between no and yes. It is always no unless isPossible.
func (c *Choices) Maybe(isPossible bool) bool { return isPossible && c.Pick(2) == 1 }

// Tell adds to the story of a step. It does nothing unless a counterexample is being written.
func (c *Choices) Tell(format string, numbers ...int) {
	if c.story == nil {
		return
	}
	values := make([]any, len(numbers))
	for i, n := range numbers {
		values[i] = n
	}
	fmt.Fprintf(c.story, "; "+format, values...)
}

// advance moves on to the next way to make the choices, and reports whether there is one.
func (c *Choices) advance() bool {
	for i := c.made - 1; i >= 0; i-- {
		if c.pick(i)+1 < int(c.options[i]) {
			last := uint64(1) << (bitsPerChoice * i)
			c.picks, c.made = c.picks%(last*maxOptions)+last, 0
			return true
		}
	}
	return false
}

// An origin says how a state was first reached. Only origins are kept, and a state is made again from them.
type origin struct {
	parent, step int32
	picks        uint64
}

// Search visits every state, and returns how many there are. If one of them breaks a promise, the error wraps that of
// Check, and tells a shortest way to it.
func (m *Model[S]) Search() (states int, err error) {
	origins := []origin{{}}
	seen := map[uint64]struct{}{m.Hash(&m.Initial): {}}
	state, next, choices := new(S), new(S), new(Choices)
	if err := m.Check(&m.Initial); err != nil {
		return 1, err
	}
	for current := int32(0); int(current) < len(origins); current++ {
		m.replay(origins, current, state, nil)
		for i, step := range m.Steps {
			*choices = Choices{}
			for isLeft := true; isLeft; isLeft = choices.advance() {
				if *next = *state; !step.Do(next, choices) {
					continue
				}
				if seen[m.Hash(next)] = struct{}{}; len(seen) == len(origins) {
					continue
				}
				origins = append(origins, origin{current, int32(i), choices.picks})
				if err := m.Check(next); err != nil {
					story := new(strings.Builder)
					m.replay(origins, int32(len(origins)-1), state, story)
					return len(seen), fmt.Errorf("%w, after:%s", err, story)
				}
			}
		}
	}
	return len(seen), nil
}

// replay makes the state with the given number, and tells the way there if story is not nil.
func (m *Model[S]) replay(origins []origin, number int32, state *S, story *strings.Builder) {
	way := make([]origin, 0, 64)
	for ; number > 0; number = origins[number].parent {
		way = append(way, origins[number])
	}
	*state = m.Initial
	choices := new(Choices)
	for _, o := range slices.Backward(way) {
		if story != nil {
			story.WriteString("\n  " + m.Steps[o.step].Name)
		}
		*choices = Choices{picks: o.picks, story: story}
		m.Steps[o.step].Do(state, choices)
	}
}
