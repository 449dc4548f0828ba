package callserver

import (
	"bytes"
	"container/list"
	"errors"
	"math"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	frameHeaderBytes = 9
	// maxFrameBytes, initialWindowBytes and headerTableBytes are the protocol's defaults.
	maxFrameBytes      = 16 << 10
	initialWindowBytes = 1<<16 - 1
	headerTableBytes   = 4 << 10
	// connectionWindowBytes bounds the unread bodies of all calls on a connection.
	connectionWindowBytes = 4 << 20
	// maxSettingsPerSweep bounds the settings of a peer, since each can visit every stream.
	maxSettingsPerSweep = 100
	// maxDecodedBytesPerBatch bounds the headers that one connection decodes in a batch. HPACK expands a byte to as much as 4 KiB.
	maxDecodedBytesPerBatch = 512 << 10
	// A draining connection whose peer does not answer the ping accepts calls for HeaderTimeout / goAwayDivisor.
	goAwayDivisor = 10
)

var drainPing = [8]byte{'d', 'r', 'a', 'i', 'n'}

type http2State uint8

const (
	http2Preface   http2State = iota // The preface is next.
	http2Settings                    // The peer's first SETTINGS frame is next.
	http2Serving                     //
	http2Announced                   // A first GOAWAY frame is sent. Calls that crossed it are still served.
	http2Draining                    // The final GOAWAY frame is sent.
)

// http2Protocol implements RFC 9113. The framer's writes go to memory and have valid arguments, so their errors are ignored.
type http2Protocol struct {
	connection *connection
	state      http2State
	framer     *http2.Framer
	// frameReader has the one complete frame that framer reads next.
	frameReader bytes.Reader
	decoder     *hpack.Decoder
	block       headerBlock
	// maxBlockBytes is the greatest encodedBytes of a block so far.
	maxBlockBytes int
	// hasEmptiedTable is set if the peer knows that responses use no dynamic table.
	hasEmptiedTable bool

	// streams has the calls that are not detached.
	streams map[uint32]*Call
	// timedStreams has those of them that may wait for the peer. The others wait only for their owners, so no sweep reads them.
	timedStreams map[uint32]*Call
	// callCount and headerBytes also include the detached calls that their owners still have.
	callCount, headerBytes int
	heldBytes              [heldKindCount]int
	// lastStreamID is the greatest that the peer has used, and lastServedID the greatest that the handler got.
	lastStreamID, lastServedID uint32
	// waiting has the calls, as *Call, whose output waits for sendWindow or for the backlog.
	waiting list.List
	// shedStreams are in the order of their IDs. openShedCount of them are not reset. isShedding says whether the connection is
	// in the loop's list shedding.
	shedStreams   []shedStream
	openShedCount int
	// urgentStreamIDs are those of shedStreams that the next sendRefusals answers out of turn.
	urgentStreamIDs []uint32
	isShedding      bool

	sendWindow, initialSendWindow int64
	// receiveWindow + unreturnedBytes + the bodies that handlers have not read == connectionWindowBytes.
	receiveWindow, unreturnedBytes int

	cancellations              cancellationCounter
	settingCount, decodedBytes int
	// pingTime is zero unless a ping awaits any frame. idleTime is when the last stream ended.
	readTime, pingTime, idleTime, goAwayTime time.Time
}

func newHTTP2Protocol(c *connection) *http2Protocol {
	p := &http2Protocol{
		connection: c, streams: map[uint32]*Call{}, timedStreams: map[uint32]*Call{}, readTime: c.loop.now, idleTime: c.loop.now,
		sendWindow: initialWindowBytes, initialSendWindow: initialWindowBytes, receiveWindow: connectionWindowBytes,
	}
	p.framer = http2.NewFramer(c, &p.frameReader)
	p.framer.SetReuseFrames()
	p.decoder = hpack.NewDecoder(headerTableBytes, p.addField)
	p.decoder.SetMaxStringLength(maxHeaderBlockBytes)
	_ = p.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(c.loop.options.MaxStreams)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(c.loop.options.StreamWindowBytes)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes})
	_ = p.framer.WriteWindowUpdate(0, connectionWindowBytes-initialWindowBytes)
	return p
}

func (p *http2Protocol) consumeInput(input []byte) (count int) {
	if p.state == http2Preface {
		if !strings.HasPrefix(http2.ClientPreface, string(input[:min(len(input), len(http2.ClientPreface))])) {
			p.failConnection(http2.ErrCodeProtocol)
			return 0
		} else if len(input) < len(http2.ClientPreface) {
			return 0
		}
		p.state, count = http2Settings, len(http2.ClientPreface)
	}
	p.connection.loop.shedCache.reset()
	p.connection.loop.queueMeter.isPeerCanceling = p.cancellations.restartCount(p.lastStreamID)
	for p.decodedBytes = 0; p.connection.state == stateOpen && len(input)-count >= frameHeaderBytes; {
		rest := input[count:]
		size := frameHeaderBytes + (int(rest[0])<<16 | int(rest[1])<<8 | int(rest[2]))
		switch {
		case size > frameHeaderBytes+maxFrameBytes:
			p.failConnection(http2.ErrCodeFrameSize)
		case size > len(rest):
			return count
		case p.decodedBytes > maxDecodedBytesPerBatch:
			p.connection.deferInput()
			return count
		default:
			count += size
			p.readFrame(rest[:size])
		}
	}
	return count
}

func (p *http2Protocol) readFrame(data []byte) {
	p.readTime, p.pingTime = p.connection.loop.now, time.Time{}
	if p.consumeShedFrame(data) {
		return
	}
	p.frameReader.Reset(data)
	frame, err := p.framer.ReadFrame()
	p.frameReader.Reset(nil)
	if err == nil {
		err = p.handleFrame(frame)
	} else if http2.FrameType(data[3]) == http2.FrameHeaders {
		// The decoder has missed a header block, so its table is unusable.
		err = http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if err == nil {
		return
	}
	if streamError, isStreamError := errors.AsType[http2.StreamError](err); isStreamError && !p.isIdle(streamError.StreamID) {
		p.resetStream(streamError.StreamID, streamError.Code, ErrCanceled)
	} else if code, hasCode := errors.AsType[http2.ConnectionError](err); hasCode {
		p.failConnection(http2.ErrCode(code))
	} else {
		p.failConnection(http2.ErrCodeProtocol)
	}
}

// isIdle reports whether the peer has never opened the stream or a later one.
func (p *http2Protocol) isIdle(streamID uint32) bool {
	return streamID > p.lastStreamID || streamID%2 == 0
}

// handleFrame returns an http2.StreamError, an http2.ConnectionError or nil.
func (p *http2Protocol) handleFrame(frame http2.Frame) error {
	if p.state == http2Settings {
		if frame.Header().Type != http2.FrameSettings {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
		p.state = http2Serving
	}
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		return p.handleHeaders(frame)
	case *http2.ContinuationFrame:
		return p.decodeFragment(frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.DataFrame:
		return p.handleData(frame)
	case *http2.WindowUpdateFrame:
		return p.handleWindowUpdate(frame)
	case *http2.SettingsFrame:
		return p.handleSettings(frame)
	case *http2.PingFrame:
		p.handlePing(frame)
	case *http2.RSTStreamFrame:
		if p.isIdle(frame.StreamID) {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
		p.handleReset(frame.StreamID, frame.ErrCode)
	case *http2.PriorityFrame:
		if frame.StreamDep == frame.StreamID {
			return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeProtocol}
		}
	case *http2.GoAwayFrame:
		p.drain()
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

// handleReset takes the peer's RST_STREAM frame for a stream that is not idle.
func (p *http2Protocol) handleReset(streamID uint32, code http2.ErrCode) {
	if code == http2.ErrCodeCancel {
		p.cancellations.canceledCount++
	}
	p.cancelStream(streamID, ErrCanceled)
}

func (p *http2Protocol) handleData(frame *http2.DataFrame) error {
	// size includes padding.
	data, size := frame.Data(), int(frame.Length)
	if p.isIdle(frame.StreamID) {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	} else if size > p.receiveWindow {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	if p.discardShedData(frame.StreamID, size, frame.StreamEnded()) {
		return nil
	}
	p.receiveWindow -= size
	call := p.streams[frame.StreamID]
	if code := checkData(call, frame); code != http2.ErrCodeNo {
		p.returnConnectionWindow(size)
		return http2.StreamError{StreamID: frame.StreamID, Code: code}
	}
	if paddingBytes := size - len(data); paddingBytes > 0 {
		call.receiveWindow -= paddingBytes
		p.returnWindow(call, paddingBytes)
	}
	if len(data) > 0 {
		call.receiveData(data)
	}
	if frame.StreamEnded() {
		return p.endRequest(call)
	}
	return nil
}

// checkData returns the stream error that frame causes, or http2.ErrCodeNo. call may be nil.
func checkData(call *Call, frame *http2.DataFrame) http2.ErrCode {
	switch {
	case call == nil || call.hasRequestEnded:
		return http2.ErrCodeStreamClosed
	case int(frame.Length) > call.receiveWindow:
		return http2.ErrCodeFlowControl
	case call.ContentLength >= 0 && call.receivedBytes+int64(len(frame.Data())) > call.ContentLength:
		return http2.ErrCodeProtocol
	}
	return http2.ErrCodeNo
}

func (p *http2Protocol) endRequest(call *Call) error {
	if call.ContentLength >= 0 && call.receivedBytes != call.ContentLength {
		return http2.StreamError{StreamID: call.stream.id, Code: http2.ErrCodeProtocol}
	}
	if call.blockTime.IsZero() {
		delete(p.timedStreams, call.stream.id)
	}
	call.endRequest()
	if call.phase == phaseEnded {
		p.removeStream(call, nil)
	}
	return nil
}

func (p *http2Protocol) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	switch call := p.streams[frame.StreamID]; {
	case frame.StreamID == 0:
		p.sendWindow += int64(frame.Increment)
		if p.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		p.resumeOutput()
	case p.isIdle(frame.StreamID):
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case call != nil:
		call.stream.sendWindow += int64(frame.Increment)
		if call.stream.sendWindow > math.MaxInt32 {
			return http2.StreamError{StreamID: frame.StreamID, Code: http2.ErrCodeFlowControl}
		}
		p.sendOutput(call)
	}
	return nil
}

func (p *http2Protocol) handleSettings(frame *http2.SettingsFrame) error {
	p.settingCount += max(frame.NumSettings(), 1)
	if p.settingCount > maxSettingsPerSweep {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	} else if frame.IsAck() {
		return nil
	}
	previousWindow := p.initialSendWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingHeaderTableSize:
			p.hasEmptiedTable = false
		case http2.SettingInitialWindowSize:
			p.initialSendWindow = int64(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	_ = p.framer.WriteSettingsAck()
	if p.initialSendWindow == previousWindow {
		return nil
	}
	for _, call := range p.streams {
		call.stream.sendWindow += p.initialSendWindow - previousWindow
		if call.stream.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
		p.sendOutput(call)
	}
	return nil
}

func (p *http2Protocol) handlePing(frame *http2.PingFrame) {
	if !frame.IsAck() {
		_ = p.framer.WritePing(true, frame.Data)
	} else if frame.Data == drainPing && p.state == http2Announced {
		p.sendFinalGoAway()
	}
}

func (p *http2Protocol) returnWindow(call *Call, byteCount int) {
	p.returnConnectionWindow(byteCount)
	p.returnStreamWindow(call, byteCount)
}

func (p *http2Protocol) returnStreamWindow(call *Call, byteCount int) {
	if call.isDetached || call.hasRequestEnded {
		return
	}
	call.stream.unreturnedBytes += byteCount
	if isUpdateDue(call.stream.unreturnedBytes, call.receiveWindow, p.connection.loop.options.StreamWindowBytes) {
		_ = p.framer.WriteWindowUpdate(call.stream.id, uint32(call.stream.unreturnedBytes))
		call.receiveWindow += call.stream.unreturnedBytes
		call.stream.unreturnedBytes = 0
	}
}

func (p *http2Protocol) returnConnectionWindow(byteCount int) {
	p.unreturnedBytes += byteCount
	if p.connection.state == stateOpen && isUpdateDue(p.unreturnedBytes, p.receiveWindow, connectionWindowBytes) {
		_ = p.framer.WriteWindowUpdate(0, uint32(p.unreturnedBytes))
		p.receiveWindow += p.unreturnedBytes
		p.unreturnedBytes = 0
	}
}

// isUpdateDue reports whether a WINDOW_UPDATE frame is worth its cost, or the peer is about to wait for it.
func isUpdateDue(unreturnedBytes, window, fullWindow int) bool {
	return unreturnedBytes > 0 && unreturnedBytes >= min(window, fullWindow/4)
}

func (p *http2Protocol) abortCall(call *Call, cause error) {
	p.resetStream(call.stream.id, http2.ErrCodeInternal, cause)
}

func (p *http2Protocol) resetStream(streamID uint32, code http2.ErrCode, cause error) {
	_ = p.framer.WriteRSTStream(streamID, code)
	p.cancelStream(streamID, cause)
}

func (p *http2Protocol) cancelStream(streamID uint32, cause error) {
	if stream := p.findShedStream(streamID); stream != nil {
		stream.refusal = nil
		p.openShedCount--
	} else if call := p.streams[streamID]; call != nil {
		p.removeStream(call, cause)
	}
}

func (p *http2Protocol) addStream(call *Call) {
	p.streams[call.stream.id] = call
	if !call.hasRequestEnded {
		p.timedStreams[call.stream.id] = call
	}
}

func (p *http2Protocol) removeStream(call *Call, cause error) {
	delete(p.streams, call.stream.id)
	delete(p.timedStreams, call.stream.id)
	p.dequeueCall(call)
	call.detach(cause)
	p.checkIdle()
}

func (p *http2Protocol) hasStreams() bool { return len(p.streams)+len(p.shedStreams) > 0 }

// checkIdle follows the end of a stream.
func (p *http2Protocol) checkIdle() {
	if p.hasStreams() {
		return
	}
	p.idleTime = p.connection.loop.now
	if p.state == http2Draining {
		p.connection.closeAfterOutput()
	}
}

func (p *http2Protocol) detachCalls(cause error) {
	if p.block.call != nil {
		p.block.call.recycle()
		p.block = headerBlock{}
	}
	p.dropRefusals()
	for _, call := range p.streams {
		p.removeStream(call, cause)
	}
}

func (p *http2Protocol) endInput() { p.connection.closeAfterOutput() }

func (p *http2Protocol) failConnection(code http2.ErrCode) {
	_ = p.framer.WriteGoAway(p.lastServedID, code, nil)
	p.connection.closeAfterOutput()
}

// drain sends two GOAWAY frames a round trip apart, so that no call that was already on its way fails.
func (p *http2Protocol) drain() {
	switch p.state {
	case http2Preface, http2Settings:
		p.sendFinalGoAway()
	case http2Serving:
		p.state, p.goAwayTime = http2Announced, p.connection.loop.now
		_ = p.framer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
		_ = p.framer.WritePing(false, drainPing)
	}
}

func (p *http2Protocol) sendFinalGoAway() {
	p.state = http2Draining
	_ = p.framer.WriteGoAway(p.lastServedID, http2.ErrCodeNo, nil)
	if !p.hasStreams() {
		p.connection.closeAfterOutput()
	}
}

func (p *http2Protocol) checkTimeouts() {
	c, options := p.connection, p.connection.loop.options
	p.settingCount = 0
	for _, call := range p.timedStreams {
		if c.hasExpired(call.stream.lingerTime, lingerTimeout) {
			p.resetStream(call.stream.id, http2.ErrCodeNo, nil)
		} else {
			call.checkTimeouts()
		}
	}
	switch {
	case c.state != stateOpen:
	case p.state < http2Serving && c.hasExpired(c.stateTime, options.HeaderTimeout),
		c.hasExpired(p.block.startTime, options.HeaderTimeout), c.hasExpired(p.pingTime, options.PingTimeout/2):
		c.close()
	case p.state == http2Announced && c.hasExpired(p.goAwayTime, options.HeaderTimeout/goAwayDivisor):
		p.sendFinalGoAway()
	case !p.hasStreams() && c.hasExpired(p.idleTime, options.IdleTimeout):
		p.drain()
	case p.pingTime.IsZero() && c.hasExpired(p.readTime, options.PingTimeout):
		p.pingTime = c.loop.now
		_ = p.framer.WritePing(false, [8]byte{})
	}
}
