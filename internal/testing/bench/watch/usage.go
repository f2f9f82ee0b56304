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

const usageEvery = time.Second

// PollSelf samples the load generator's own resources until ctx ends. Its disk is the history in dir.
func PollSelf(ctx context.Context, run *history.Run, dir string, out *history.Writer) {
	self, err := procfs.Self()
	if err != nil {
		return // The report then has no figures for the generator.
	}
	every(ctx, usageEvery, func() {
		written, _ := self.IO() // Not every kernel keeps it.
		var machine procfs.Stat
		if system, err := procfs.NewDefaultFS(); err == nil {
			machine, _ = system.Stat()
		}
		if stat, err := self.Stat(); err == nil {
			out.Usage.Add(&history.Usage{
				At: history.TimeOf(time.Since(run.Start())), Node: fmt.Sprint("bench-", run.Share+1), Role: "bench", WrittenBytes: written.WriteBytes,
				CPU: history.TimeOf(workload.Seconds(stat.CPUTime())), MemoryBytes: uint64(stat.ResidentMemory()), DiskBytes: diskBytes(dir),
				Stolen: history.TimeOf(workload.Seconds(machine.CPUTotal.Steal)),
			})
		}
	})
}

// pollUsage reads a node's metrics, which works on any host. Its disk can be measured only on this one.
func (w *Watcher) pollUsage(ctx context.Context, node devnet.Node) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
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
		return // Part of a sample would pass for a restart.
	}
	if !w.alone(node) {
		usage.SentBytes, usage.ReceivedBytes = 0, 0
	}
	w.out.Usage.Add(&usage)
}

func readMetrics(metrics io.Reader, usage *history.Usage) error {
	lines := bufio.NewScanner(metrics)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		value, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(value) {
			continue
		}
		switch name, bound, _ := strings.Cut(name, `_bucket{le="`); name {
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
		default:
			for i, stage := range history.Stages {
				if stage.Metric == name && string(stage.Role) == usage.Role {
					usage.Buckets = append(usage.Buckets, history.Bucket{Stage: uint8(i), Within: readBound(bound), Count: uint64(value)})
				}
			}
		}
	}
	return lines.Err()
}

func readBound(text string) history.Time {
	seconds, err := strconv.ParseFloat(strings.TrimSuffix(text, `"}`), 64)
	if err != nil || math.IsInf(seconds, 1) {
		return 0
	}
	return history.TimeOf(workload.Seconds(seconds))
}

// alone reports whether a node has a host to itself. Linux counts network bytes by host, whatever the metric's name.
func (w *Watcher) alone(node devnet.Node) bool {
	host := func(n devnet.Node) string { return n.URL[:strings.LastIndexByte(n.URL, ':')] }
	return !slices.ContainsFunc(w.nodes, func(other devnet.Node) bool { return other.Name != node.Name && host(other) == host(node) })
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
			total += uint64(stat.Blocks) * 512
		}
		return nil
	})
	return total
}
