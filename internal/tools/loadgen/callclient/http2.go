package callclient

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

const (
	// receiveWindowBytes is the window of the connection and of each stream. No response fills the latter.
	receiveWindowBytes = 1 << 30
	readBufferBytes    = 32 << 10
	// RFC 9113 defines these initial values.
	initialWindowBytes = 65535
	headerTableBytes   = 4096
	// maxDataFrameBytes is the size that every server accepts.
	maxDataFrameBytes = 1 << 14
	maxStreamID       = math.MaxInt32
)

// http2Set has a fixed number of slots, each of which replaces its connection when that ends.
type http2Set struct {
	client *Client
	// headers are those of every request, other than :path.
	headers []hpack.HeaderField
	// open has the connections that take new calls.
	open      []*http2Connection
	nextIndex int
	received  frameQueue
}

func newHTTP2Set(c *Client) *http2Set {
	s := &http2Set{client: c, headers: []hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: c.endpoint.Scheme}, {Name: ":authority", Value: c.endpoint.Host},
		{Name: "authorization", Value: "Bearer " + c.options.Token}, {Name: strings.ToLower(rpc.ReplayHeader), Value: rpc.ReplayNever},
	}}
	if c.options.Protocol == ProtocolGRPC {
		s.headers = append(s.headers, hpack.HeaderField{Name: "content-type", Value: "application/grpc"}, hpack.HeaderField{Name: "te", Value: "trailers"})
	} else {
		s.headers = append(s.headers, hpack.HeaderField{Name: "content-type", Value: "application/json"})
	}
	c.firstDials.Add(c.options.ConnectionCount)
	for range c.options.ConnectionCount {
		go s.runSlot()
	}
	return s
}

func (s *http2Set) startCall(call *Call) bool {
	for range s.open {
		s.nextIndex = (s.nextIndex + 1) % len(s.open)
		if s.open[s.nextIndex].startStream(call) {
			return true
		}
	}
	return false
}

func (s *http2Set) runSlot() {
	for isFirst := true; isFirst || s.client.ctx.Err() == nil; isFirst = false {
		connection, err := s.openConnection()
		if isFirst {
			s.client.firstDials.Done()
		}
		if err == nil {
			<-connection.retired
		}
		s.client.waitToRedial()
	}
}

// openConnection returns once the server's settings have arrived.
func (s *http2Set) openConnection() (*http2Connection, error) {
	socket, closeSocket, err := s.client.dial(http2.NextProtoTLS)
	if err != nil {
		return nil, err
	}
	h := newHTTP2Connection(s, socket, closeSocket)
	go h.writeFrames()
	handshakeTimer := time.AfterFunc(dialTimeout, closeSocket)
	source := bufio.NewReaderSize(socket, readBufferBytes)
	frames, err := readWholeFrames(source)
	handshakeTimer.Stop()
	h.handleFrames(frames, err)
	if h.failure != nil {
		return nil, h.failure
	}
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	s.open = append(s.open, h)
	s.client.startQueuedCalls()
	go h.readFrames(source)
	return h, nil
}

// http2Connection has a goroutine that reads and one that writes. Calls that start while the latter is busy share its next write.
type http2Connection struct {
	set         *http2Set
	client      *Client
	socket      net.Conn
	closeSocket func()
	// retired is closed once the connection has left http2Set.open, and closed once it has failed.
	retired, closed chan struct{}
	hasOutput       chan struct{}

	// The set's frameQueue owns these. reader reads input, and failure is the cause of close.
	input   bytes.Reader
	failure error
	reader  *http2.Framer
	decoder *hpack.Decoder
	// headerTarget gets the fields of the current header block, which ends its stream if isLastHeaderBlock is set.
	headerTarget        *Call
	isLastHeaderBlock   bool
	unacknowledgedBytes uint32

	// Client.mutex guards the rest. writer appends to output, and so cannot fail.
	writer               *http2.Framer
	encoder              *hpack.Encoder
	output, scratch      bytes.Buffer
	streams              map[uint32]*Call
	nextStreamID         uint32
	maxStreamCount       int
	window, streamWindow int
}

func newHTTP2Connection(s *http2Set, socket net.Conn, closeSocket func()) *http2Connection {
	h := &http2Connection{
		set: s, client: s.client, socket: socket, closeSocket: closeSocket,
		retired: make(chan struct{}), closed: make(chan struct{}), hasOutput: make(chan struct{}, 1),
		streams: map[uint32]*Call{}, nextStreamID: 1, maxStreamCount: math.MaxInt32, window: initialWindowBytes, streamWindow: initialWindowBytes,
	}
	h.reader = http2.NewFramer(nil, &h.input)
	h.reader.SetReuseFrames()
	h.writer, h.encoder = http2.NewFramer(&h.output, nil), hpack.NewEncoder(&h.scratch)
	h.decoder = hpack.NewDecoder(headerTableBytes, func(field hpack.HeaderField) {
		if h.headerTarget != nil {
			h.headerTarget.response.setHeader(field.Name, field.Value)
		}
	})
	h.output.WriteString(http2.ClientPreface)
	_ = h.writer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes})
	_ = h.writer.WriteWindowUpdate(0, receiveWindowBytes-initialWindowBytes)
	h.wakeWriter()
	return h
}

// startStream runs under Client.mutex. It returns false if the server's limits do not permit the whole request now.
func (h *http2Connection) startStream(call *Call) bool {
	prefixBytes := 0
	if h.client.options.Protocol == ProtocolGRPC {
		prefixBytes = grpcPrefixBytes
	}
	bodyBytes := prefixBytes + len(call.Request)
	if len(h.streams) >= h.maxStreamCount || bodyBytes > min(h.window, h.streamWindow) || h.nextStreamID > maxStreamID {
		return false
	}
	call.carrier, call.streamID, h.streams[h.nextStreamID] = h, h.nextStreamID, call
	h.nextStreamID += 2
	h.window -= bodyBytes

	h.scratch.Reset()
	_ = h.encoder.WriteField(hpack.HeaderField{Name: ":path", Value: h.client.endpoint.Path + call.Procedure})
	for _, field := range h.set.headers {
		_ = h.encoder.WriteField(field)
	}
	_ = h.writer.WriteHeaders(http2.HeadersFrameParam{StreamID: call.streamID, BlockFragment: h.scratch.Bytes(), EndHeaders: true})
	h.scratch.Reset()
	var prefix [grpcPrefixBytes]byte
	binary.BigEndian.PutUint32(prefix[1:], uint32(len(call.Request)))
	h.scratch.Write(prefix[:prefixBytes])
	h.scratch.Write(call.Request)
	for h.scratch.Len() > maxDataFrameBytes {
		_ = h.writer.WriteData(call.streamID, false, h.scratch.Next(maxDataFrameBytes))
	}
	_ = h.writer.WriteData(call.streamID, true, h.scratch.Bytes())
	h.wakeWriter()
	return true
}

func (h *http2Connection) cancelCall(call *Call) {
	_ = h.writer.WriteRSTStream(call.streamID, http2.ErrCodeCancel)
	h.wakeWriter()
	h.removeStream(call.streamID)
}

// removeStream runs under Client.mutex.
func (h *http2Connection) removeStream(streamID uint32) {
	delete(h.streams, streamID)
	h.closeIfDrained()
}

// closeIfDrained runs under Client.mutex. A connection that is retired, or has used all stream IDs, ends with its last stream.
func (h *http2Connection) closeIfDrained() {
	if h.nextStreamID > maxStreamID && len(h.streams) == 0 {
		go h.closeSocket()
	}
}

// retire runs under Client.mutex. The open streams continue.
func (h *http2Connection) retire() {
	h.nextStreamID = maxStreamID + 2
	if index := slices.Index(h.set.open, h); index >= 0 {
		h.set.open = slices.Delete(h.set.open, index, index+1)
		close(h.retired)
	}
}

// close is called once, by handleFrames.
func (h *http2Connection) close(cause error) {
	h.failure = cause
	h.closeSocket()
	close(h.closed)
	h.client.mutex.Lock()
	h.retire()
	calls := slices.Collect(maps.Values(h.streams))
	h.client.mutex.Unlock()
	h.client.failCalls(calls, cause)
}

func (h *http2Connection) wakeWriter() {
	select {
	case h.hasOutput <- struct{}{}:
	default:
	}
}

func (h *http2Connection) writeFrames() {
	var pending bytes.Buffer
	for {
		select {
		case <-h.hasOutput:
		case <-h.closed:
			return
		}
		h.client.mutex.Lock()
		pending, h.output = h.output, pending
		h.client.mutex.Unlock()
		if _, err := pending.WriteTo(h.socket); err != nil {
			h.closeSocket()
			return
		}
	}
}

func (h *http2Connection) readFrames(source *bufio.Reader) {
	for {
		frames, err := readWholeFrames(source)
		h.set.received.addFrames(receivedFrames{h, frames, err})
		if err != nil {
			return
		}
	}
}

// handleFrames closes the connection after a malformed frame, or after the frames if readError is set.
func (h *http2Connection) handleFrames(frames []byte, readError error) {
	for h.input.Reset(frames); h.input.Len() > 0 && h.failure == nil; {
		if err := h.readFrame(); err != nil {
			h.close(err)
		}
	}
	if readError != nil && h.failure == nil {
		h.close(readError)
	}
}

func (h *http2Connection) readFrame() error {
	frame, err := h.reader.ReadFrame()
	if err != nil {
		return err
	}
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		h.headerTarget, h.isLastHeaderBlock = h.findCall(frame.StreamID), frame.StreamEnded()
		return h.decodeHeaders(frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		return h.decodeHeaders(frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.DataFrame:
		return h.handleData(frame)
	case *http2.RSTStreamFrame:
		if call := h.findCall(frame.StreamID); call != nil {
			h.endStream(call, nil, newUnavailableError(fmt.Errorf("the server reset the stream with %s", frame.ErrCode)))
		}
	case *http2.GoAwayFrame:
		h.handleGoAway(frame)
	default:
		h.handleControlFrame(frame)
	}
	return nil
}

// findCall may return nil for a stream that has ended.
func (h *http2Connection) findCall(streamID uint32) *Call {
	// The frames of a response are usually adjacent. A call that has timed out since is harmless, as it ends only once.
	if h.headerTarget != nil && h.headerTarget.streamID == streamID {
		return h.headerTarget
	}
	h.client.mutex.Lock()
	defer h.client.mutex.Unlock()
	return h.streams[streamID]
}

func (h *http2Connection) decodeHeaders(fragment []byte, isComplete bool) error {
	if _, err := h.decoder.Write(fragment); err != nil || !isComplete {
		return err
	}
	if h.headerTarget != nil && h.isLastHeaderBlock {
		h.completeCall(h.headerTarget)
	}
	return h.decoder.Close()
}

func (h *http2Connection) handleData(frame *http2.DataFrame) error {
	h.unacknowledgedBytes += frame.Length
	if h.unacknowledgedBytes > receiveWindowBytes/2 {
		h.client.mutex.Lock()
		_ = h.writer.WriteWindowUpdate(0, h.unacknowledgedBytes)
		h.client.mutex.Unlock()
		h.unacknowledgedBytes = 0
		h.wakeWriter()
	}
	call := h.findCall(frame.StreamID)
	if call == nil {
		return nil
	}
	call.response.body = append(call.response.body, frame.Data()...)
	if len(call.response.body) > maxResponseBytes {
		return fmt.Errorf("a response is above the limit of %d bytes", maxResponseBytes)
	}
	if frame.StreamEnded() {
		h.completeCall(call)
	}
	return nil
}

func (h *http2Connection) completeCall(call *Call) {
	message, err := call.response.getMessage(h.client.options.Protocol)
	h.endStream(call, message, err)
}

func (h *http2Connection) endStream(call *Call, message []byte, err error) {
	h.client.mutex.Lock()
	wasOpen := h.client.markEnded(call)
	h.removeStream(call.streamID)
	h.client.startQueuedCalls()
	h.client.mutex.Unlock()
	if wasOpen {
		call.Done(message, err)
	}
}

func (h *http2Connection) handleGoAway(frame *http2.GoAwayFrame) {
	h.client.mutex.Lock()
	h.retire()
	h.closeIfDrained()
	calls := slices.Collect(maps.Values(h.streams))
	h.client.mutex.Unlock()
	err := newUnavailableError(errors.New("the server is closing the connection: " + frame.ErrCode.String()))
	for _, call := range calls {
		if call.streamID > frame.LastStreamID {
			h.endStream(call, nil, err)
		}
	}
}

func (h *http2Connection) handleControlFrame(frame http2.Frame) {
	h.client.mutex.Lock()
	defer h.client.mutex.Unlock()
	switch frame := frame.(type) {
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			h.window += int(frame.Increment)
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			_ = h.writer.WritePing(true, frame.Data)
			h.wakeWriter()
		}
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			_ = frame.ForeachSetting(h.applySetting)
			_ = h.writer.WriteSettingsAck()
			h.wakeWriter()
		}
	}
	h.client.startQueuedCalls()
}

func (h *http2Connection) applySetting(setting http2.Setting) error {
	switch setting.ID {
	case http2.SettingMaxConcurrentStreams:
		h.maxStreamCount = int(setting.Val)
	case http2.SettingInitialWindowSize:
		h.streamWindow = int(setting.Val)
	case http2.SettingHeaderTableSize:
		h.encoder.SetMaxDynamicTableSize(setting.Val)
	}
	return nil
}
