package watch

import (
	"bufio"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/keelhaul/keelhaul/internal/devnet"
	"github.com/keelhaul/keelhaul/internal/history"
	"github.com/keelhaul/keelhaul/internal/workload"
)

const usageEvery = time.Second

// PollSelf samples the load generator's own resources until ctx ends. Its disk is the history in dir.
func PollSelf(ctx context.Context, run *history.Run, dir string, out *history.Writer) {
	self, err := procfs.Self()
	if err != nil {
		return // The report then has no figures for the generator.
	}
	every(ctx, usageEvery, func() {
		if stat, err := self.Stat(); err == nil {
			out.Usage.Add(&history.Usage{
				At: history.TimeOf(time.Since(run.Start())), Node: fmt.Sprint("bench-", run.Share+1), Role: "bench",
				CPU: history.TimeOf(workload.Seconds(stat.CPUTime())), MemoryBytes: uint64(stat.ResidentMemory()), DiskBytes: diskBytes(dir),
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
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		switch value, _ := strconv.ParseFloat(text, 64); name {
		case "process_cpu_seconds_total":
			usage.CPU = history.TimeOf(workload.Seconds(value))
		case "process_resident_memory_bytes":
			usage.MemoryBytes = uint64(value)
		}
	}
	if usage.MemoryBytes > 0 {
		w.out.Usage.Add(&usage)
	}
}

// diskBytes returns the space that dir takes. It passes over whatever is pruned under its feet.
func diskBytes(dir string) (total uint64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += uint64(info.Sys().(*syscall.Stat_t).Blocks) * 512
		}
		return nil
	})
	return total
}
