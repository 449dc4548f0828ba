package callserver

import (
	"net/http"

	"golang.org/x/net/http2"
)

func (p *http2Protocol) requestBody(call *Call) {
	if call.expectsContinue() {
		p.writeHeaderBlock(call.stream.id, p.connection.loop.fieldEncoder.appendStatus(p.startHeaderBlock(), http.StatusContinue), false)
	}
}

func (p *http2Protocol) sendOutput(call *Call) {
	if call.phase == phaseNone || call.phase == phaseEnded || call.stream.waiting != nil {
		return
	}
	if p.connection.getRoom() <= 0 {
		p.queueCall(call)
		return
	}
	o := &call.output
	if call.phase == phaseHeader {
		isEmpty := o.isLast && len(o.data) == 0 && len(o.trailer) == 0
		p.writeResponseHeader(call, isEmpty)
		if isEmpty {
			p.endResponse(call)
			return
		}
	}
	for !o.isLast {
		if !p.writeData(call) || !call.refillOutput() {
			return
		}
	}
	isEndedByData := len(o.data) > 0 && len(o.trailer) == 0
	switch {
	case !p.writeData(call):
		return
	case len(o.trailer) > 0:
		p.writeHeaderBlock(call.stream.id, p.connection.loop.fieldEncoder.appendFields(p.startHeaderBlock(), o.trailer), true)
	case !isEndedByData:
		_ = p.framer.WriteData(call.stream.id, true, nil)
	}
	p.endResponse(call)
}

// writeData reports whether all of call.output.data is sent.
func (p *http2Protocol) writeData(call *Call) bool {
	for o := &call.output; len(o.data) > 0; {
		if call.stream.sendWindow <= 0 {
			p.markBlocked(call)
			return false
		} else if p.sendWindow <= 0 || p.connection.getRoom() <= 0 {
			p.queueCall(call)
			return false
		}
		size := min(int64(len(o.data)), maxFrameBytes, p.sendWindow, call.stream.sendWindow)
		_ = p.framer.WriteData(call.stream.id, o.isLast && size == int64(len(o.data)) && len(o.trailer) == 0, o.data[:size])
		o.data = o.data[size:]
		p.sendWindow -= size
		call.stream.sendWindow -= size
	}
	return true
}

func (p *http2Protocol) endResponse(call *Call) {
	call.endResponse()
	if call.IsExcess() {
		p.drain()
	}
	switch {
	case call.hasRequestEnded:
		p.removeStream(call, nil)
	case call.output.status == http.StatusOK:
		// A gRPC client expects this reset.
		p.resetStream(call.stream.id, http2.ErrCodeNo, nil)
	default:
		call.stream.lingerTime = p.connection.loop.now
		p.discardData(call, 0)
	}
}

// discardData withholds the stream's window, which stops the sender, until a permanent error is sent. Some clients read no
// response before they have sent the body, and would take a reset for a temporary fault.
func (p *http2Protocol) discardData(call *Call, byteCount int) {
	p.returnConnectionWindow(byteCount)
	if call.phase != phaseEnded || call.receivedBytes > maxLingerBytes ||
		call.output.status == http.StatusTooManyRequests || call.output.status == http.StatusServiceUnavailable {
		return
	}
	call.stream.lingerTime = p.connection.loop.now
	call.stream.unreturnedBytes = p.connection.loop.options.StreamWindowBytes - call.receiveWindow
	p.returnStreamWindow(call, 0)
}

func (p *http2Protocol) markBlocked(call *Call) {
	call.markBlocked()
	p.timedStreams[call.stream.id] = call
}

func (p *http2Protocol) queueCall(call *Call) {
	p.markBlocked(call)
	call.stream.waiting = p.waiting.PushBack(call)
}

func (p *http2Protocol) dequeueCall(call *Call) {
	if call.stream.waiting != nil {
		p.waiting.Remove(call.stream.waiting)
		call.stream.waiting = nil
	}
}

// resumeOutput serves the waiting calls in turn. A call queues again only when the window or the backlog is exhausted.
func (p *http2Protocol) resumeOutput() {
	for p.waiting.Len() > 0 && p.sendWindow > 0 && p.connection.getRoom() > 0 {
		call := p.waiting.Front().Value.(*Call)
		p.dequeueCall(call)
		p.sendOutput(call)
	}
}

func (p *http2Protocol) writeResponseHeader(call *Call, endsStream bool) {
	o := &call.output
	call.phase = phaseBody
	p.writeHeaderBlock(call.stream.id, p.connection.loop.appendResponseHeader(p.startHeaderBlock(), o.status, o.header, o.contentLength), endsStream)
}

// appendResponseHeader omits a negative contentLength.
func (l *Loop) appendResponseHeader(block []byte, status int, header []Field, contentLength int64) []byte {
	block = l.fieldEncoder.appendFields(l.fieldEncoder.appendStatus(block, status), header)
	if contentLength >= 0 {
		block = appendContentLength(block, contentLength)
	}
	return l.fieldEncoder.appendField(block, "date", l.date.format(l.now))
}

// startHeaderBlock returns the buffer for writeHeaderBlock.
func (p *http2Protocol) startHeaderBlock() []byte {
	block := p.connection.loop.headerBuffer[:0]
	if !p.hasEmptiedTable {
		p.hasEmptiedTable = true
		return append(block, emptyTableUpdate)
	}
	return block
}

func (p *http2Protocol) writeHeaderBlock(streamID uint32, block []byte, endsStream bool) {
	size := min(len(block), maxFrameBytes)
	_ = p.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block[:size], EndStream: endsStream, EndHeaders: size == len(block)})
	for block = block[size:]; len(block) > 0; block = block[size:] {
		size = min(len(block), maxFrameBytes)
		_ = p.framer.WriteContinuation(streamID, size == len(block), block[:size])
	}
}
