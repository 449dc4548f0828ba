package logqueue

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
)

// maxQueuedBytes holds about 5,000 lines. Above it the oldest lines are dropped, since the newest say why a process ends.
const maxQueuedBytes = 1 << 20

// Writer passes each line to its output on another goroutine. It is safe for concurrent use.
type Writer struct {
	output    io.Writer
	lostCount atomic.Uint64
	// reportedCount is the part of lostCount that the output has been told of. It belongs to writeQueuedLines.
	reportedCount uint64

	mutex       sync.Mutex
	lines       [][]byte
	queuedBytes int
	// drained is nil unless writeQueuedLines runs, which closes it when it ends.
	drained chan struct{}
}

// NewWriter returns a Writer to output.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output} }

// Write queues one line. It never blocks and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 && w.queuedBytes+len(line) > maxQueuedBytes {
		w.removeOldestLine()
		w.lostCount.Add(1)
	}
	w.lines, w.queuedBytes = append(w.lines, bytes.Clone(line)), w.queuedBytes+len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writeQueuedLines()
	}
	return len(line), nil
}

// Flush waits until the queue is empty or ctx ends.
func (w *Writer) Flush(ctx context.Context) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-ctx.Done():
		}
	}
}

// CountLostLines returns the number of lines that were dropped, or whose write failed.
func (w *Writer) CountLostLines() uint64 { return w.lostCount.Load() }

// removeOldestLine requires the mutex.
func (w *Writer) removeOldestLine() []byte {
	line := w.lines[0]
	w.lines[0] = nil
	w.lines, w.queuedBytes = w.lines[1:], w.queuedBytes-len(line)
	return line
}

func (w *Writer) writeQueuedLines() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 {
		line := w.removeOldestLine()
		w.mutex.Unlock()
		w.writeLine(line)
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained = nil
}

func (w *Writer) writeLine(line []byte) {
	if lostCount := w.lostCount.Load(); lostCount > w.reportedCount {
		if _, err := fmt.Fprintf(w.output, "level=WARN msg=\"log lines were lost\" count=%d\n", lostCount-w.reportedCount); err == nil {
			w.reportedCount = lostCount
		}
	}
	if _, err := w.output.Write(line); err != nil {
		w.lostCount.Add(1)
	}
}
