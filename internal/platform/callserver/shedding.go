package callserver

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"time"

	"golang.org/x/net/http2"
)

// An overloaded loop must refuse calls faster than its peers resend them, or every call waits in the socket until it has timed
// out. So a shed HTTP/2 call is only an element of a queue, the handler decides once for all similar calls of one read, and
// refusals beyond maxRefusalRate wait, which slows the peers that resend. See journal/resends-under-overload.md.
const (
	// maxRefusalRate is per loop and second. refusalBurst is the time for which that rate may have been saved up.
	maxRefusalRate                = 125_000
	refusalBurst, maxRefusalDelay = 250 * time.Millisecond, time.Second
	// refusalInterval is the precision of those delays.
	refusalInterval = 2 * time.Millisecond
	// requestEndDelay is how long a due refusal waits for the end of its request. Many clients send the headers of all their calls first.
	requestEndDelay = 40 * time.Millisecond
	// maxShedStreams limits the queues of a loop to about maxHeldBytes.
	maxShedStreams = 1 << 20
	// Up to minDroppedStreams reset streams stay in a queue until they are its first.
	minDroppedStreams = 1024
)

// Refusal is the answer of Call.Shed. It belongs to one loop.
type Refusal struct {
	// Response must not change. Its body and its fields must each fit one frame.
	Response Response
	// KeyHeaders are those on which the decision to shed a call depends, apart from its method and path.
	KeyHeaders [3]string
	// IsUrgent lets the refusal overtake the delayed others. Urgent ones have a maxRefusalRate of their own.
	IsUrgent bool
	// Count grows with each call that gets the refusal. The handler may reset it.
	Count int

	// header and trailer are the encoded blocks, with date.
	header, trailer []byte
	date            string
}

// shedStream is an open stream without a Call.
type shedStream struct {
	// refusal is nil once the stream is reset, or has been answered out of turn.
	refusal *Refusal
	// dueTime counts from processStartTime.
	dueTime         time.Duration
	id              uint32
	hasRequestEnded bool
}

// refusalSchedule spaces the refusals of a loop.
type refusalSchedule struct{ lastDueTime time.Duration }

// addRefusal returns the dueTime of a refusal, which is not before that of the previous one.
func (s *refusalSchedule) addRefusal(now time.Duration) time.Duration {
	s.lastDueTime = min(max(s.lastDueTime, now-refusalBurst)+time.Second/maxRefusalRate, now+maxRefusalDelay)
	return max(s.lastDueTime, now)
}

// Shed answers the call with refusal, up to a second later if the loop refuses very many. The calls that have arrived with it
// on its connection, and have the same method, path and KeyHeaders, may get the same answer without StartCall. Only StartCall may call it.
func (c *Call) Shed(refusal *Refusal) {
	p, isHTTP2 := c.connection.protocol.(*http2Protocol)
	if !isHTTP2 || !p.canQueueRefusal(refusal) {
		refusal.Count++
		c.Respond(refusal.Response)
		return
	}
	c.refusal = refusal
	c.connection.loop.shedCache.addCall(c)
}

func (p *http2Protocol) canQueueRefusal(refusal *Refusal) bool {
	return p.connection.loop.shedStreamCount < maxShedStreams && int64(len(refusal.Response.Body)) <= p.initialSendWindow
}

// consumeShedFrame handles the plain frames of shed calls without the framer, which would take nearly half of their time. It
// returns false, without any effect, for every other frame and for an invalid one. data is one complete frame.
func (p *http2Protocol) consumeShedFrame(data []byte) bool {
	if !p.isShedding || p.block.call != nil {
		return false
	}
	flags, streamID, payload := http2.Flags(data[4]), binary.BigEndian.Uint32(data[5:])&math.MaxInt32, data[frameHeaderBytes:]
	switch http2.FrameType(data[3]) {
	case http2.FrameHeaders:
		return flags == http2.FlagHeadersEndHeaders && p.shedRepeatedBlock(streamID, payload)
	case http2.FrameData:
		return flags == http2.FlagDataEndStream && p.discardShedData(streamID, len(payload), true)
	case http2.FrameRSTStream:
		if len(payload) == 4 && !p.isIdle(streamID) {
			p.handleReset(streamID, http2.ErrCode(binary.BigEndian.Uint32(payload)))
			return true
		}
	}
	return false
}

// shedRepeatedBlock reports whether block repeats that of a shed call, and is shed without being decoded.
func (p *http2Protocol) shedRepeatedBlock(streamID uint32, block []byte) bool {
	refusal := p.connection.loop.shedCache.blocks[string(block)]
	if refusal == nil || streamID%2 == 0 || streamID <= p.lastStreamID || p.state != http2Serving || !p.hasRoomForCall() || !p.canQueueRefusal(refusal) {
		return false
	}
	p.lastStreamID, p.lastServedID = streamID, streamID
	p.queueRefusal(shedStream{refusal: refusal, id: streamID})
	return true
}

// queueRefusal sets the dueTime of a new stream.
func (p *http2Protocol) queueRefusal(stream shedStream) {
	l := p.connection.loop
	stream.refusal.Count++
	if !p.isShedding {
		p.isShedding, l.shedding = true, append(l.shedding, p.connection)
	}
	p.dropResetStreams()
	now := l.now.Sub(processStartTime)
	stream.dueTime = l.refusalSchedule.addRefusal(now)
	if stream.refusal.IsUrgent && stream.dueTime > now && l.urgentSchedule.addRefusal(now) == now {
		p.urgentStreamIDs = append(p.urgentStreamIDs, stream.id)
	}
	p.shedStreams = append(p.shedStreams, stream)
	p.openShedCount++
	l.shedStreamCount++
}

// dropResetStreams keeps a peer that takes no refusals from filling the loop's queues with streams that it resets.
func (p *http2Protocol) dropResetStreams() {
	if resetCount := len(p.shedStreams) - p.openShedCount; resetCount > max(p.openShedCount, minDroppedStreams) {
		p.shedStreams = slices.DeleteFunc(p.shedStreams, func(stream shedStream) bool { return stream.refusal == nil })
		p.connection.loop.shedStreamCount -= resetCount
	}
}

// findShedStream returns nil unless the stream is open and waits for its refusal.
func (p *http2Protocol) findShedStream(streamID uint32) *shedStream {
	index := len(p.shedStreams) - 1
	if index < 0 || streamID < p.shedStreams[0].id {
		return nil
	}
	if p.shedStreams[index].id > streamID {
		// IDs differ by at least 2, and most resets are of the oldest streams.
		end := min(index, int(streamID-p.shedStreams[0].id)/2)
		index = sort.Search(end, func(index int) bool { return p.shedStreams[index].id >= streamID })
	}
	if p.shedStreams[index].id != streamID || p.shedStreams[index].refusal == nil {
		return nil
	}
	return &p.shedStreams[index]
}

// sendRefusals visits a connection in the loop's list shedding.
func (c *connection) sendRefusals() {
	p, l := c.protocol.(*http2Protocol), c.loop
	p.sendUrgentRefusals()
	now, sentCount := l.now.Sub(processStartTime), 0
	for ; sentCount < len(p.shedStreams); sentCount++ {
		stream := &p.shedStreams[sentCount]
		if stream.refusal == nil {
			continue
		}
		// A delay must leave streams to the connection's other calls. Their responses go first, but not for ever.
		isYielding := p.waiting.Len() > 0 && now-stream.dueTime < maxRefusalDelay
		mayWait := p.state == http2Serving && p.callCount+p.openShedCount <= l.options.MaxStreams*3/4
		isEarly := now < stream.dueTime || !stream.hasRequestEnded && now < stream.dueTime+requestEndDelay
		if isEarly && mayWait || isYielding || !p.writeRefusal(stream) {
			break
		}
		p.openShedCount--
	}
	p.shedStreams, l.shedStreamCount = p.shedStreams[sentCount:], l.shedStreamCount-sentCount
	p.isShedding = len(p.shedStreams) > 0
	if !p.isShedding {
		p.shedStreams = nil
		p.checkIdle()
		return
	}
	l.shedding = append(l.shedding, c)
	if now-p.shedStreams[0].dueTime > l.options.SendTimeout {
		c.closeWithCause(ErrSendTimeout)
	}
}

// sendUrgentRefusals makes one attempt for each. A refusal that must wait for its request or for the peer keeps its position in the queue.
func (p *http2Protocol) sendUrgentRefusals() {
	for _, streamID := range p.urgentStreamIDs {
		if stream := p.findShedStream(streamID); stream != nil && stream.hasRequestEnded && p.writeRefusal(stream) {
			stream.refusal = nil
			p.openShedCount--
		}
	}
	p.urgentStreamIDs = nil
}

// writeRefusal returns false if the stream must wait for the peer.
func (p *http2Protocol) writeRefusal(stream *shedStream) bool {
	refusal, body := stream.refusal, stream.refusal.Response.Body
	// A Call deals with the rest of a request, and with a stream's window.
	if !stream.hasRequestEnded || int64(len(body)) > p.initialSendWindow {
		call := newCall(p.connection, 2)
		call.stream, call.hasRequestEnded = http2Stream{id: stream.id, sendWindow: p.initialSendWindow}, stream.hasRequestEnded
		p.addStream(call)
		p.countCall(call)
		call.Respond(refusal.Response)
		return true
	}
	if int64(len(body)) > p.sendWindow || p.connection.getRoom() <= 0 && (p.connection.writeOutput() != nil || p.connection.getRoom() <= 0) {
		return false
	}
	refusal.encodeFields(p.connection.loop)
	hasTrailer := len(refusal.Response.Trailer) > 0
	p.writeHeaderBlock(stream.id, append(p.startHeaderBlock(), refusal.header...), len(body) == 0 && !hasTrailer)
	if len(body) > 0 {
		_ = p.framer.WriteData(stream.id, !hasTrailer, body)
		p.sendWindow -= int64(len(body))
	}
	if hasTrailer {
		p.writeHeaderBlock(stream.id, refusal.trailer, true)
	}
	return true
}

func (r *Refusal) encodeFields(l *Loop) {
	if date := l.date.format(l.now); date != r.date {
		r.date = date
		r.header = l.appendResponseHeader(r.header[:0], r.Response.Status, r.Response.Header, r.Response.getContentLength())
		r.trailer = l.fieldEncoder.appendFields(r.trailer[:0], r.Response.Trailer)
	}
}

// discardShedData reports whether a DATA frame of size bytes continues the request of a shedStream, within the connection's window.
func (p *http2Protocol) discardShedData(streamID uint32, size int, endsStream bool) bool {
	stream := p.findShedStream(streamID)
	if stream == nil || stream.hasRequestEnded || size > p.receiveWindow {
		return false
	}
	stream.hasRequestEnded = endsStream
	p.receiveWindow -= size
	p.returnConnectionWindow(size)
	return true
}

// dropRefusals follows the end of the connection.
func (p *http2Protocol) dropRefusals() {
	p.connection.loop.shedStreamCount -= len(p.shedStreams)
	p.shedStreams, p.openShedCount = nil, 0
}
