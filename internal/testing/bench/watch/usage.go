package watch

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

const usageInterval = time.Second

// PollSelf samples the load generator's own resources until ctx ends. The generator's disk use is the size of the
// history in dir.
func PollSelf(ctx context.Context, run *history.Run, dir string, out *history.Writer) {
	self, err := procfs.Self()
	if err != nil {
		return // The report then has no figures for the generator.
	}
	every(ctx, usageInterval, func() {
		written, _ := self.IO() // Not every kernel keeps these counters.
		var machine procfs.Stat
		if system, err := procfs.NewDefaultFS(); err == nil {
			machine, _ = system.Stat()
		}
		if stat, err := self.Stat(); err == nil {
			out.Usage.Add(&history.Usage{
				At:           history.TimeOf(time.Since(run.Start())),
				Node:         fmt.Sprint("bench-", run.Share+1),
				Role:         "bench",
				WrittenBytes: written.WriteBytes,
				CPU:          history.TimeOf(workload.Seconds(stat.CPUTime())),
				MemoryBytes:  uint64(stat.ResidentMemory()),
				DiskBytes:    diskBytes(dir),
				Stolen:       history.TimeOf(workload.Seconds(machine.CPUTotal.Steal)),
			})
		}
	})
}

// pollUsage samples a node's resources. The metrics can be read from any host, but the size of the data directory can
// be measured only for a node on this host.
func (w *Watcher) pollUsage(ctx context.Context, node devnet.Node) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/metrics", nil)
	if err != nil {
		return
	}
	request.Header.Set("Accept-Encoding", "identity") // compressing would cost the node more than sending
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return // A node that is down uses nothing.
	}
	defer response.Body.Close()
	usage := history.Usage{At: w.now(), Node: node.Name, Role: string(node.Role), DiskBytes: diskBytes(node.DataDir)}
	if err := readMetrics(response.Body, &usage); err != nil || usage.MemoryBytes == 0 {
		return // A partial sample would look like a restart.
	}
	if !w.hasOwnHost(node) {
		usage.SentBytes = 0
		usage.ReceivedBytes = 0
	}
	w.out.Usage.Add(&usage)
}

// readMetrics fills in usage from metrics in Prometheus's text format.
func readMetrics(metrics io.Reader, usage *history.Usage) error {
	lines := bufio.NewScanner(metrics)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		value, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(value) {
			continue
		}
		name, bound, _ := strings.Cut(name, `_bucket{le="`)
		switch name {
		case "process_cpu_seconds_total":
			usage.CPU = history.TimeOf(workload.Seconds(value))
		case "process_resident_memory_bytes":
			usage.MemoryBytes = uint64(value)
		case "keelhaul_disk_written_bytes_total":
			usage.WrittenBytes = uint64(value)
		case "process_network_transmit_bytes_total":
			usage.SentBytes = uint64(value)
		case "process_network_receive_bytes_total":
			usage.ReceivedBytes = uint64(value)
		case "keelhaul_sequencer_requests_total":
			usage.Requests = uint64(value)
		case "keelhaul_peer_sent_bytes_total":
			usage.PeerBytes = uint64(value)
		case "keelhaul_loop_busy_seconds_total":
			usage.LoopBusy = history.TimeOf(workload.Seconds(value))
		case "keelhaul_sequencer_book_busy_seconds_total":
			usage.BookBusy = history.TimeOf(workload.Seconds(value))
		case "keelhaul_link_busy_seconds_total":
			usage.LinkBusy = history.TimeOf(workload.Seconds(value))
		default:
			for i, stage := range history.Stages {
				if stage.Metric == name && string(stage.Role) == usage.Role {
					usage.Buckets = append(usage.Buckets, history.Bucket{
						Stage:  uint8(i),
						Within: readBound(bound),
						Count:  uint64(value),
					})
				}
			}
		}
	}
	return lines.Err()
}

// readBound parses the upper bound of a histogram's bucket. It returns zero for the bucket without a bound.
func readBound(text string) history.Time {
	seconds, err := strconv.ParseFloat(strings.TrimSuffix(text, `"}`), 64)
	if err != nil || math.IsInf(seconds, 1) {
		return 0
	}
	return history.TimeOf(workload.Seconds(seconds))
}

// hasOwnHost reports whether a node has a host to itself. Only then are the network metrics the node's own, because
// Linux counts network bytes by host.
func (w *Watcher) hasOwnHost(node devnet.Node) bool {
	host := func(n devnet.Node) string { return n.URL[:strings.LastIndexByte(n.URL, ':')] }
	return !slices.ContainsFunc(w.nodes, func(other devnet.Node) bool {
		return other.Name != node.Name && host(other) == host(node)
	})
}

// diskBytes returns the space that dir takes. A file with several hard links counts once, and a file that is pruned
// during the walk is skipped.
func diskBytes(dir string) (total uint64) {
	counted := map[uint64]bool{} // by inode
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err != nil {
			return nil
		}
		stat := info.Sys().(*syscall.Stat_t)
		if !counted[stat.Ino] {
			counted[stat.Ino] = true
			total += uint64(stat.Blocks) * 512 // stat(2) counts in units of 512 bytes
		}
		return nil
	})
	return total
}
