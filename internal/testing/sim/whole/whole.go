// Package whole simulates whole networks. Each node is the shipped keelhaul command, and so is each thing that the
// operator does. Only the machines beneath them are simulated, by package kernel.
//
// A seed decides everything: the network's shape, the clients' requests, the faults, and the order of goroutines. Each
// seed runs in a program of its own, which the tests build and start, and replays exactly on the same code:
//
//	go test ./internal/testing/sim/whole -run Seeds -v -first 42 -seeds 1    # one seed's story, with the nodes' logs
//	go test ./internal/testing/sim/whole -run Seeds -timeout 0 -fresh -seeds 100000
//
// The judge sees only what clients sent and got, which faults there were, and which processes ended by themselves.
//
// Start with scripts.go and judge.go. The other files are these:
//   - network.go builds the network, and keeps its nodes running.
//   - faults.go, disks.go, disasters.go and mistakes.go harm it, and operator.go and runbook.go look after it.
//     replicas.go adds and removes sequencers and settlement members.
//   - users.go, habits.go, nextblocks.go, sockets.go and resends.go send requests. readers.go, streams.go and final.go read
//     what is final, and readfloods.go reads too much.
//   - money.go moves ether between the ledger and the chains, and moneyjudge.go checks that none is made or lost.
//     cashbook.go checks that each disk has the pages of its payouts. public.go and publicjudge.go have what differs on a public network.
//   - promises.go and record.go judge the answers, waits.go the waits, and progress.go the broken promises.
//   - losses.go says which blocks may be gone for good, and known.go lists the bugs that seeds are expected to show.
package whole

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/process"
	"github.com/keelhaul/keelhaul/internal/testing/sim/kernel"
	"github.com/keelhaul/keelhaul/promise"
)

// A Command runs keelhaul with the given arguments.
type Command func(ctx context.Context, arguments []string) error

// A result is the last line of a seed's story, in JSON.
type result struct {
	Violations []violation
	// Expected has a violation for each known bug that has shown.
	Expected map[knownBug]violation
	// Counts says how often each kind of thing happened.
	Counts map[string]int
	Trace  uint64
}

// collectionInterval is the simulated time between two collections of garbage.
const collectionInterval = 20 * time.Second

// Main plays the seed in the program's argument, tells its story on standard error, and ends the program. A second
// argument names a bug whose pinned script is to be played.
func Main(runtime kernel.Runtime, keelhaul Command) {
	seed := must(strconv.ParseUint(os.Args[1], 10, 64))
	check(os.Setenv("HOME", "/home"))
	check(os.Setenv("GODEBUG", "tlsmlkem=0")) // The post-quantum key exchange would only make seeds slower.
	http.DefaultTransport = ownConnections(http.DefaultTransport.(*http.Transport).Clone)
	rpcclient.HTTPClient.Transport = ownConnections(func() *rpcclient.Connections { return new(rpcclient.Connections) })
	kernel.Run(runtime, seed, func(k *kernel.Kernel) {
		w := newWorld(k, keelhaul, seed)
		w.standbys = standbysOf(seed)
		w.isPublic = isPublicSeed(seed)
		if len(os.Args) > 2 {
			w.pin(knownBug(must(strconv.Atoi(os.Args[2]))))
		}
		go func() {
			for range time.Tick(collectionInterval) {
				k.CollectGarbage()
			}
		}()
		_ = w.desk.Start(w.story.of("operator"), func(context.Context) error {
			w.play()
			return nil
		}).Wait()
		w.judge.counts["simulated seconds"] = int(w.story.now().Seconds())
		if w.judge.endedBy != 0 {
			w.judge.violations = nil
		}
		println(string(must(json.Marshal(result{w.judge.violations, w.judge.expected, w.judge.counts, k.Trace}))))
		os.Exit(0)
	})
}

// A world is one seed's network, with the people around it.
type world struct {
	// replacements are the times from the kill of a standby to the start of the next. They excuse no wait for a promise.
	replacements []period

	*network
	// random makes the script's choices. They have a stream of their own, so that a change to the nodes' code leaves
	// most of a seed's story as it was.
	random *rand.Rand
	script script
	// changesReplicas is set if replicas come and go before the script begins.
	changesReplicas bool
	// isPinned is set if the story has no faults but those of its script.
	isPinned bool
	users    *users
	readers  *readers
	// focus holds the nodes at which a storm aims, or nil for all.
	focus     nodes
	snapshots []snapshot
	// backups holds the directories that keelhaul backup has written.
	backups []string
	// depositedEther is what the operator has added to the escrow.
	depositedEther uint64
	money          money
	// relayedLegs must not miss their blocks, whatever the faults.
	relayedLegs []promise.Leg
	// undidBlocksAt is when a recovery last asked for --lose-chain-blocks.
	undidBlocksAt moment
}

func newWorld(k *kernel.Kernel, keelhaul Command, seed uint64) *world {
	return &world{
		network: newNetwork(k, keelhaul),
		random:  rand.New(rand.NewPCG(seed, 0)),
		script:  scripts[seed%uint64(len(scripts))],

		changesReplicas: seed/uint64(len(scripts))%4 == 3,
	}
}

// A localTransport gives each simulated process its own pool of HTTP connections, as a real one has.
type localTransport func() http.RoundTripper

func ownConnections[T http.RoundTripper](newPool func() T) localTransport {
	return process.Local(func() http.RoundTripper { return newPool() })
}

func (t localTransport) RoundTrip(r *http.Request) (*http.Response, error) { return t().RoundTrip(r) }

// A story is what happens in a seed, line by line.
type story struct{ began time.Time }

// A moment is a time since the story began.
type moment = time.Duration

func (s story) now() moment { return time.Since(s.began) }

// tell uses println, which reaches the real standard error from any simulated process, and so before any panic.
func (s story) tell(format string, arguments ...any) {
	println(fmt.Sprintf("%8.3f ", s.now().Seconds()) + fmt.Sprintf(format, arguments...))
}

// An output takes what a process prints.
type output struct {
	story
	name    string
	printed bytes.Buffer
}

func (s story) of(name string) *output { return &output{story: s, name: name} }

// nodeAttribute can be wrong, because all simulated processes share slog's default logger.
var nodeAttribute = regexp.MustCompile(` node=\S+`)

func (o *output) Write(text []byte) (int, error) {
	for line := range bytes.Lines(text) {
		if _, entry, isLogged := bytes.Cut(line, []byte(" level=")); isLogged {
			line = nodeAttribute.ReplaceAll(entry, nil)
		}
		// A replica that waits for its peers logs such lines many times a second.
		if !bytes.Contains(line, []byte("raft: ")) || bytes.Contains(line, []byte("became leader")) {
			o.tell("    %s: %s", o.name, bytes.TrimSpace(line))
		}
	}
	return o.printed.Write(text)
}

// must is for errors that only a mistake in the simulation can cause.
func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
