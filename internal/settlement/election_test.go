package settlement

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var members = everyone[:3]

// path returns the path of a file in a node's data directory.
func (c *cluster) path(node string, names ...string) string {
	return filepath.Join(append([]string{c.data, node}, names...)...)
}

// damageLog flips a bit in the first entry of a member's Raft log.
func (c *cluster) damageLog(member string) {
	paths, _ := filepath.Glob(c.path(member, "log", "*.log"))
	content, err := os.ReadFile(paths[0])
	must(c.t, err)
	content[10] ^= 1
	must(c.t, os.WriteFile(paths[0], content, 0o644))
}

type memberStatus struct {
	Ready, Leader bool
	Problem       string
}

// statusOf returns a member's /status, which is zero if it does not answer.
func (c *cluster) statusOf(name string) (status memberStatus) {
	member, _ := c.Node(name)
	if response, err := http.Get(member.URL() + "/status"); err == nil {
		defer response.Body.Close()
		must(c.t, json.NewDecoder(response.Body).Decode(&status))
	}
	return status
}

// staysDown waits until every member names the command to run, and fails if one leads before that.
func (c *cluster) staysDown() {
	for _, name := range members {
		c.until(name+" names keelhaul recover", func() bool {
			status := c.statusOf(name)
			if status.Ready || status.Leader {
				c.t.Fatalf("%s serves", name)
			}
			return strings.Contains(status.Problem, "keelhaul recover")
		})
	}
}

// A fault changes the disks of a stopped cluster. backup is an earlier copy of them.
type fault func(c *cluster, backup string, final uint64)

func rollBack(names ...string) fault {
	return func(c *cluster, backup string, _ uint64) {
		for _, name := range names {
			must(c.t, errors.Join(os.RemoveAll(c.path(name)), os.Rename(filepath.Join(backup, name), c.path(name))))
		}
	}
}

func remove(names ...string) fault {
	return func(c *cluster, _ string, _ uint64) {
		for _, name := range names {
			must(c.t, os.RemoveAll(c.path(name)))
		}
	}
}

// stoppedCluster returns a cluster that has stopped after a final block, and an earlier copy of its disks.
func stoppedCluster(t *testing.T) (c *cluster, backup string, final blockDigest) {
	c, backup = newCluster(t), t.TempDir()
	early := c.agree()
	c.stop(everyone...)
	must(t, os.CopyFS(backup, os.DirFS(c.data)))
	c.start(everyone...)
	c.until("the record is longer", func() bool { return c.agree().SettlementBlock > early.SettlementBlock+40 })
	final = c.agree()
	c.stop(everyone...)
	return c, backup, final
}

func (c *cluster) stillHas(final blockDigest) {
	c.agree()
	for _, name := range everyone {
		var again blockDigest
		must(c.t, c.call(name, &again, "keelhaul_getVerdicts", final.SettlementBlock))
		if again != final {
			c.t.Errorf("on %s, the final block %v has become %v", name, final, again)
		}
	}
}

func TestSettlementRepairsWhatItCanProveAfterAllMembersHaveStopped(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]fault{
		"one disk is empty":          remove("settlement-1"),
		"one disk is old":            rollBack("settlement-2"),
		"one log is damaged":         func(c *cluster, _ string, _ uint64) { c.damageLog("settlement-3") },
		"only one disk has a record": remove("settlement-1/record", "settlement-2/record", "oracle-1/record"),
		"every record lacks other blocks": func(c *cluster, _ string, final uint64) {
			for number := uint64(1); number < final; number++ {
				c.damageBlock(everyone[number%4], number)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, backup, final := stoppedCluster(t)
			fault(c, backup, uint64(final.SettlementBlock))
			c.start(everyone...)
			c.stillHas(final)
		})
	}
}

// Guarantees: G35.
func TestSettlementStaysDownIfFinalBlocksMayBeLost(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]fault{
		"all disks are old":    rollBack(everyone...),
		"all disks are empty":  remove(everyone...),
		"all logs are old":     rollBack("settlement-1/log", "settlement-2/log", "settlement-3/log"),
		"two disks are old":    rollBack(members[1:]...),
		"the anchors are gone": remove("anchors"),
		"two logs are damaged": func(c *cluster, _ string, _ uint64) {
			c.damageLog("settlement-1")
			c.damageLog("settlement-2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, backup, final := stoppedCluster(t)
			fault(c, backup, uint64(final.SettlementBlock))
			c.start(everyone...)
			c.staysDown()
		})
	}
}

// Two disks are missing, also after a second start. Then one is put back while the other members run.
func TestADiskThatIsPutBackWhileTheOthersRunReplacesNoFinalBlock(t *testing.T) {
	t.Parallel()
	c, _, final := stoppedCluster(t)
	must(t, errors.Join(os.Rename(c.path("settlement-2"), c.path("away")), os.RemoveAll(c.path("settlement-3"))))
	for range 2 {
		c.stop(everyone...)
		c.start(everyone...)
		c.staysDown()
	}
	c.stop("settlement-2")
	must(t, errors.Join(os.RemoveAll(c.path("settlement-2")), os.Rename(c.path("away"), c.path("settlement-2"))))
	c.start("settlement-2")
	c.stillHas(final)
}
