package raftlog

import (
	"context"
	"fmt"
	"log/slog"
	"time"
)

// raftLinesPerMinute bounds the lines that raft adds to the node's log. Without a bound, a partitioned replica would
// fill that log, because it campaigns for ever.
const raftLinesPerMinute = 200

// A raftLogger implements raft.Logger. It passes raft's lines about elections and replication to the node's logger.
type raftLogger struct {
	replica *Replica
	minute  time.Time // minute is when the current count of lines began.
	lines   int       // lines counts the lines since then, including the dropped ones.
}

// logf logs one line, unless the limit for this minute has been reached.
func (l *raftLogger) logf(level slog.Level, format string, args ...any) {
	r := l.replica
	if !r.Log.Enabled(context.Background(), level) {
		return
	}
	if r.now.Sub(l.minute) >= time.Minute {
		l.minute = r.now
		l.lines = 0
	}
	l.lines++
	switch {
	case l.lines <= raftLinesPerMinute:
		r.Log.Log(context.Background(), level, "raft: "+fmt.Sprintf(format, args...))
	case l.lines == raftLinesPerMinute+1:
		r.Log.Warn("raft's further lines of this minute are left out")
	}
}

func (l *raftLogger) Debugf(format string, args ...any)   { l.logf(slog.LevelDebug, format, args...) }
func (l *raftLogger) Infof(format string, args ...any)    { l.logf(slog.LevelInfo, format, args...) }
func (l *raftLogger) Warningf(format string, args ...any) { l.logf(slog.LevelWarn, format, args...) }
func (l *raftLogger) Errorf(format string, args ...any)   { l.logf(slog.LevelError, format, args...) }
func (l *raftLogger) Panicf(format string, args ...any) {
	panic("raft: " + fmt.Sprintf(format, args...))
}
func (l *raftLogger) Fatalf(format string, args ...any) { l.Panicf(format, args...) }

func (l *raftLogger) Debug(args ...any)   { l.Debugf("%s", fmt.Sprint(args...)) }
func (l *raftLogger) Info(args ...any)    { l.Infof("%s", fmt.Sprint(args...)) }
func (l *raftLogger) Warning(args ...any) { l.Warningf("%s", fmt.Sprint(args...)) }
func (l *raftLogger) Error(args ...any)   { l.Errorf("%s", fmt.Sprint(args...)) }
func (l *raftLogger) Panic(args ...any)   { l.Panicf("%s", fmt.Sprint(args...)) }
func (l *raftLogger) Fatal(args ...any)   { l.Panic(args...) }
