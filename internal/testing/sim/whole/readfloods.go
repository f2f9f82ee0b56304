package whole

import (
	"context"
	"fmt"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

const readFloods = "floods of reads"

func (w *world) floodReads() { w.playFloodOfReads(false) }

func (w *world) floodReadsWithoutConnections() { w.playFloodOfReads(true) }

// playFloodOfReads measures how many reads a gateway can relay to a chain, and then asks for three times as many. It must still
// serve 80% (G16). Computing takes no time here, so the chain's distance sets that capacity.
func (w *world) playFloodOfReads(losesConnections bool) {
	const distance = 250 * time.Millisecond
	gateway, chain := oneOf(w.random, w.of(config.Gateway)...), w.of(config.ChainRole)[1]
	i := w.inject(fault{"flood of reads", impaired, func(w *world, i *incident) {
		for _, link := range linksBetween(nodes{gateway}, chain.twins()) {
			link.Delay += distance
			i.atEnd(func() { link.Delay -= distance })
		}
	}}, nodes{gateway})
	url := gateway.URL() + "/chain/" + chain.Name
	load := startReadLoad(url)
	capacity := load.measure()
	if losesConnections { // The gateway closes the connection of each call whose client has left.
		load.stop()
		load = startReadLoad(url)
	}
	load.rate = 3 * capacity
	served := load.measure()
	load.stop()
	w.judge.counts[readFloods]++
	if w.tell("%d reads a second were served, of a capacity of %d", served, capacity); capacity == 0 || served < capacity*8/10 {
		w.judge.violate(service, "in a flood, %s served %d reads a second, and could serve %d", gateway, served, capacity)
	}
	w.heal(i)
}

// A readLoad reads balances on some WebSockets.
type readLoad struct {
	// rate is how many reads are offered in a second. While it is 0, as many are under way as a gateway relays at once.
	rate   int
	served int
	stop   context.CancelFunc
}

const readSockets = 32

func startReadLoad(url string) *readLoad {
	ctx, stop := context.WithCancel(context.Background())
	l := &readLoad{stop: stop}
	for range readSockets {
		go l.read(ctx, url)
	}
	return l
}

// measure returns how many reads are served in a second, once a queue has had the time to outgrow their timeout.
func (l *readLoad) measure() int {
	const fillingSeconds, countedSeconds = 9, 3
	time.Sleep(fillingSeconds * time.Second)
	l.served = 0
	time.Sleep(countedSeconds * time.Second)
	return l.served / countedSeconds
}

func (l *readLoad) read(ctx context.Context, url string) {
	socket, _, err := websocket.Dial(ctx, url, nil)
	if err != nil {
		return
	}
	defer socket.CloseNow()
	id := 0
	ask := func() {
		id++
		call := fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%d,"method":"eth_getBalance","params":["0x%040x","latest"]}`, id, id)
		_ = socket.Write(ctx, websocket.MessageText, call) // After a failed write, reading fails too.
	}
	for range jsonrpc.MaxReads / readSockets {
		ask()
	}
	go func() {
		for ; ctx.Err() == nil; rpcclient.Sleep(ctx, readSockets*time.Second/time.Duration(max(l.rate, 10*readSockets))) {
			if l.rate > 0 {
				ask()
			}
		}
	}()
	for answer := new(rpcclient.Answer); wsjson.Read(ctx, socket, answer) == nil; answer = new(rpcclient.Answer) {
		if answer.Error == nil {
			l.served++
		}
		if l.rate == 0 {
			ask()
		}
	}
}
