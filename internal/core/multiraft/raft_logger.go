package multiraft

import (
	"fmt"
	"log/slog"
)

// raftLogger adapts slog to raft.Logger. It discards the levels below error, which describe routine elections.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}

func (l raftLogger) Error(values ...any) {
	l.logger.Error("raft error", "detail", fmt.Sprint(values...))
}
func (l raftLogger) Errorf(format string, values ...any) { l.Error(fmt.Sprintf(format, values...)) }
func (l raftLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (raftLogger) Panic(values ...any)                   { panic(fmt.Sprint(values...)) }
func (l raftLogger) Panicf(format string, values ...any) { l.Panic(fmt.Sprintf(format, values...)) }
