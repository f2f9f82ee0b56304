package resolver

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"
)

func TestWhatIsSavedOfAnAbsentOracleEndsWithItsReturnOrWithTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, absent := t.TempDir(), map[string]retention{"http://oracle": {"an hour", 7, time.Hour}}
		reopen := func(when string, want map[string]retention) *absenceFile {
			f, err := openAbsences(dir)
			if err != nil || !maps.Equal(f.Retentions, want) {
				t.Fatalf("%s, the file has %v: %v", when, f.Retentions, err)
			}
			return f
		}
		save := func(f *absenceFile, absent map[string]retention) {
			if err := f.save(absent); err != nil {
				t.Fatal(err)
			}
		}
		f := reopen("at first", nil)
		for range 3 {
			save(f, absent)
			time.Sleep(absencesLife)
			f = reopen("while the oracle is away", absent)
		}
		time.Sleep(time.Second)
		f = reopen("after a long stop", nil)
		save(f, absent)
		save(f, nil)
		reopen("after its return", nil)
	})
}
