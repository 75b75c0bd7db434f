package hostlog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"
)

// Use is one of the things that a core spends its time on.
type Use int

const (
	Computing Use = iota
	// Sending is the kernel's work and its interrupts, nearly all of which are for the network in these runs.
	Sending
	// OnDisk is idle time in which something waits for a disk.
	OnDisk
	Stolen
	Idle
	uses
)

// CPU is seconds of a machine's cores, by their use.
type CPU [uses]float64

// Add adds a multiple of other.
func (c *CPU) Add(other CPU, times float64) {
	for use := range c {
		c[use] += times * other[use]
	}
}

// Share is that of one use among all, or zero if there was no time.
func (c CPU) Share(use Use) float64 {
	var all float64
	for _, seconds := range c {
		all += seconds
	}
	if all == 0 {
		return 0
	}
	return c[use] / all
}

// CPUSample is how a machine's cores spent a short time.
type CPUSample struct {
	From, Until time.Time
	CPU         CPU
}

// AppendLine writes its end in Unix milliseconds, and then its length and each use in milliseconds.
func (s CPUSample) AppendLine(to []byte) []byte {
	to = fmt.Append(to, s.Until.UnixMilli(), s.Until.UnixMilli()-s.From.UnixMilli())
	for _, seconds := range s.CPU {
		to = fmt.Appendf(to, " %.0f", max(0, 1000*seconds))
	}
	return append(to, '\n')
}

// CPULog is one machine's samples, in order. It has none for the time in which the machine was down.
type CPULog []CPUSample

// ReadCPU skips torn lines. A machine that could not measure has no file, and no samples.
func ReadCPU(path string) (log CPULog, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range strings.Lines(string(text)) {
		var ms []int64
		for word := range strings.FieldsSeq(line) {
			if n, err := strconv.ParseInt(word, 10, 64); err == nil {
				ms = append(ms, n)
			}
		}
		if len(ms) == 2+int(uses) {
			s := CPUSample{From: time.UnixMilli(ms[0] - ms[1]), Until: time.UnixMilli(ms[0])}
			for use := range s.CPU {
				s.CPU[use] = float64(ms[2+use]) / 1000
			}
			log = append(log, s)
		}
	}
	return log, err
}

// Between takes each sample's use to be even.
func (l CPULog) Between(from, until time.Time) (cpu CPU) {
	for _, s := range l {
		if s.Until.After(from) && s.From.Before(until) && s.Until.After(s.From) {
			length := s.Until.Sub(s.From)
			inside := length - max(0, from.Sub(s.From)) - max(0, s.Until.Sub(until))
			cpu.Add(s.CPU, float64(inside)/float64(length))
		}
	}
	return cpu
}
