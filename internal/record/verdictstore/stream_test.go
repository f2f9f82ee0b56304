package verdictstore_test

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	. "github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
)

// A slowSender is the buffered writer of a member that is slow to encode its checkpoint, and whose link is narrow.
type slowSender struct {
	link             *io.PipeWriter
	held             []byte
	writes           int
	encoding, perMiB time.Duration
}

func (s *slowSender) Write(p []byte) (int, error) {
	const writesOfHeader = 2
	if s.writes++; s.writes == writesOfHeader+1 {
		time.Sleep(s.encoding)
	}
	s.held = append(s.held, p...)
	if s.writes <= writesOfHeader {
		return len(p), nil
	}
	return len(p), s.Flush()
}

func (s *slowSender) Flush() (err error) {
	for len(s.held) > 0 && err == nil {
		size := min(len(s.held), 32<<10)
		time.Sleep(s.perMiB * time.Duration(size) >> 20)
		_, err = s.link.Write(s.held[:size])
		s.held = s.held[size:]
	}
	return err
}

// Guarantees: G23.
func TestAnEmptyDiskTakesACheckpointThatOutlastsTheTimeoutOfABlock(t *testing.T) {
	t.Parallel()
	g := storetest.BulkyGame(t)
	payMany(g, 20_000)
	member := storetest.FilledStore(t, g, 1, g.Height)
	must(t, member.AwaitSave())
	for name, c := range map[string]struct {
		encoding, perMiB time.Duration
		succeeds         bool
	}{
		"a slow member": {10 * time.Second, 0, true}, "a narrow link": {0, 3 * time.Second, true},
		"a stuck member": {time.Hour, 0, false}, "a trickle": {0, time.Minute, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			source := func(ctx context.Context, from uint64, read func(*bufio.Reader) error) error {
				in, out := io.Pipe()
				defer context.AfterFunc(ctx, func() { in.Close() })()
				ended := make(chan struct{})
				go func() {
					defer close(ended)
					out.CloseWithError(member.WriteStream(&slowSender{link: out, encoding: c.encoding, perMiB: c.perMiB}, from, true))
				}()
				err := read(bufio.NewReader(in))
				in.Close()
				<-ended
				return err
			}
			checkpoint, err := ReadCheckpoint(t.Context(), source, time.Second)
			if (err == nil && bytes.Equal(checkpoint, g.Checkpoint())) != c.succeeds {
				t.Errorf("%s gives %d bytes, and the error %v", name, len(checkpoint), err)
			}
		})
	}
}
