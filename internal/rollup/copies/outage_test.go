package copies

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
)

// keeperConfig returns the Config of a keeper that copies from s.
func (s *source) keeperConfig() Config {
	return Config{
		Genesis: s.genesis, Tuning: &config.Tuning{RetainMiB: 1}, Chain: s.genesis.Chains[0].Name, Dir: s.t.TempDir(),
		Fetch: s.fetch, Net: s, Logger: slog.New(slog.DiscardHandler),
		Final: func() (blockstore.ID, bool) { return blockstore.ID{}, false },
	}
}

// runKeeper runs a keeper until stop is called.
func runKeeper(t *testing.T, c Config) (k *Keeper, stop func()) {
	k = NewKeeper(c)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- k.Run(ctx) }()
	return k, func() {
		cancel()
		check(t, <-ended)
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestASilentFeedIsReplacedOnlyWhenItsChainIsBackFromAnOutage(t *testing.T) {
	for name, isCutOff := range map[string]bool{"the chain is cut off": true, "its disk is slow": false} {
		synctest.Test(t, func(t *testing.T) {
			s := newSource(t)
			s.reported.Store(new(protocol.Copied))
			c := s.keeperConfig()
			var feeds, silentFeed atomic.Int32
			c.Fetch = func(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error {
				if name != protocol.NewBlocks {
					return s.fetch(ctx, from, name, argument, read)
				}
				feed := feeds.Add(1)
				return s.fetch(ctx, from, name, argument, func(in *bufio.Reader) error {
					return read(bufio.NewReader(readerFunc(func(p []byte) (int, error) {
						n, err := in.Read(p)
						if silentFeed.Load() == feed {
							<-ctx.Done()
							return 0, io.ErrClosedPipe
						}
						return n, err
					})))
				})
			}
			k, stop := runKeeper(t, c)
			defer stop()
			ask := func(times int) {
				for range times {
					k.hear(time.Now(), c.Chain, nil)
					time.Sleep(100 * time.Millisecond)
				}
			}
			s.feed.Publish(Progress{Generation: 1})
			ask(20)

			silentFeed.Store(1)
			sealed := s.seal().Number
			s.feed.Publish(Progress{Generation: 1, Sealed: sealed})
			if isCutOff {
				time.Sleep(1800 * time.Millisecond)
			} else {
				ask(18)
			}
			ask(1)
			if isCopied := s.reported.Load().Last == sealed; isCopied != isCutOff {
				t.Errorf("%s: after %d feeds, that the block is copied is %v", name, feeds.Load(), isCopied)
			}
		})
	}
}

// The link gets 800 ms of delay each way. That loses nothing, but is too slow for the handshake of a new feed.
func TestAFeedOutlastsASuddenRiseInLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSource(t)
		s.reported.Store(new(protocol.Copied))
		c := s.keeperConfig()
		var isSlow atomic.Bool
		delayHasPassed := make(chan struct{})
		c.Fetch = func(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error {
			if isSlow.Load() {
				return context.DeadlineExceeded
			}
			return s.fetch(ctx, from, name, argument, func(in *bufio.Reader) error {
				return read(bufio.NewReader(readerFunc(func(p []byte) (int, error) {
					n, err := in.Read(p)
					if isSlow.Load() {
						<-delayHasPassed
					}
					return n, err
				})))
			})
		}
		k, stop := runKeeper(t, c)
		defer stop()
		copiesABlock := func() bool {
			k.hear(time.Now(), c.Chain, nil)
			synctest.Wait()
			sealed := s.seal().Number
			s.feed.Publish(Progress{Generation: 1, Sealed: sealed})
			for range 50 {
				time.Sleep(100 * time.Millisecond)
				k.hear(time.Now(), c.Chain, nil)
			}
			return s.reported.Load().Last == sealed
		}
		if !copiesABlock() {
			t.Fatal("no block is copied over the quick link")
		}
		isSlow.Store(true)
		time.Sleep(800 * time.Millisecond)
		k.hear(time.Now(), c.Chain, nil)
		close(delayHasPassed)
		if !copiesABlock() {
			t.Error("the working feed was ended, and no block is copied")
		}
	})
}

func TestAChainThatIsAwayIsDialledSeldomAndAtOnceWhenItIsHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSource(t)
		s.reported.Store(new(protocol.Copied))
		c := s.keeperConfig()
		var dials atomic.Int32
		var isBack atomic.Bool
		c.Fetch = func(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error {
			if dials.Add(1); !isBack.Load() {
				return io.ErrClosedPipe
			}
			return s.fetch(ctx, from, name, argument, read)
		}
		k, stop := runKeeper(t, c)
		defer stop()
		time.Sleep(time.Minute)
		if dials.Load() > 70 {
			t.Errorf("the keeper has dialled %d times in a minute", dials.Load())
		}
		for before := dials.Load(); dials.Load() == before; {
			time.Sleep(time.Millisecond)
		}

		sealed := s.seal().Number
		s.feed.Publish(Progress{Generation: 1, Sealed: sealed})
		isBack.Store(true)
		k.hear(time.Now(), c.Chain, nil)
		if time.Sleep(2 * redialDelay); s.reported.Load().Last != sealed {
			t.Error("the chain is back, but its block is not copied")
		}
	})
}
