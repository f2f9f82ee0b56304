package poll

import (
	"os"
	"strconv"
	"time"
)

func Knob(name string, us int) time.Duration {
	if v, err := strconv.Atoi(os.Getenv("K_" + name)); err == nil {
		us = v
	}
	return time.Duration(us) * time.Microsecond
}
