package callclient

import (
	"bufio"
	"io"
	"slices"
	"sync"
)

const frameHeaderBytes = 9

// frameQueue handles the frames of a client's connections in one goroutine. With a goroutine for each connection, the mutexes
// would change owner at every call, and each change waits for a thread to wake: see journal/generator-falls-behind.md.
// The open calls bound its size.
type frameQueue struct {
	mutex     sync.Mutex
	reads     []receivedFrames
	isRunning bool
}

// receivedFrames has whole frames of a connection, and the error that followed them.
type receivedFrames struct {
	connection *http2Connection
	frames     []byte
	err        error
}

func (q *frameQueue) addFrames(read receivedFrames) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reads = append(q.reads, read)
	if !q.isRunning {
		q.isRunning = true
		go q.handleReads()
	}
}

func (q *frameQueue) handleReads() {
	for {
		q.mutex.Lock()
		reads := q.reads
		q.reads, q.isRunning = nil, len(reads) > 0
		q.mutex.Unlock()
		if len(reads) == 0 {
			return
		}
		for _, read := range reads {
			read.connection.handleFrames(read.frames, read.err)
		}
	}
}

// readWholeFrames waits for one frame, and returns it with the complete frames that source has buffered after it.
func readWholeFrames(source *bufio.Reader) (frames []byte, _ error) {
	for len(frames) == 0 || source.Buffered() >= frameHeaderBytes {
		header, err := source.Peek(frameHeaderBytes)
		if err != nil {
			return frames, err
		}
		start, size := len(frames), frameHeaderBytes+int(header[0])<<16+int(header[1])<<8+int(header[2])
		if start > 0 && size > source.Buffered() {
			break
		}
		frames = slices.Grow(frames, max(size, source.Buffered()))[:start+size]
		if _, err := io.ReadFull(source, frames[start:]); err != nil {
			return frames[:start], err
		}
	}
	return frames, nil
}
