package config

import (
	"bytes"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
)

// textAfter returns the content of a network.toml that replaces the text old. It keeps the operator's comments, and adds
// no setting that is at its default: the release before may not know that setting, and would refuse the file.
func (t *Topology) textAfter(old []byte) ([]byte, error) {
	written, err := toml.Decode(string(old), new(Topology))
	if err != nil {
		return nil, err
	}
	defaults := slices.Collect(strings.Lines(string(must(toml.Marshal(Topology{Tuning: DefaultTuning()})))))
	var fresh bytes.Buffer
	var table string
	for line := range strings.Lines(string(must(toml.Marshal(t)))) {
		key, _, isSetting := strings.Cut(strings.TrimSpace(line), " = ")
		if strings.HasPrefix(key, "[") {
			table = strings.Trim(key, "[]")
		}
		if !isSetting || !slices.Contains(defaults, line) || written.IsDefined(strings.Split(table+"."+key, ".")...) {
			fresh.WriteString(line)
		}
	}
	return keepComments(old, fresh.Bytes())
}
