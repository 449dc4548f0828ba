package callserver

import (
	"bytes"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/net/http2"
)

var zeroWindow = http2.Setting{ID: http2.SettingInitialWindowSize}

// synchronize returns the number of DATA bytes that precede the answer to a ping.
func (c *rawConnection) synchronize() (dataBytes int) {
	c.t.Helper()
	requireNoError(c.t, c.framer.WritePing(false, [8]byte{}))
	for {
		switch frame := readFrame[http2.Frame](c).(type) {
		case *http2.DataFrame:
			dataBytes += len(frame.Data())
		case *http2.PingFrame:
			return dataBytes
		}
	}
}

func (c *rawConnection) requireReset(streamID uint32, code http2.ErrCode) {
	c.t.Helper()
	frame := readFrame[*http2.RSTStreamFrame](c)
	requireEqual(c.t, "the reset stream", frame.StreamID, streamID)
	requireEqual(c.t, "the code", frame.ErrCode, code)
}

func (c *rawConnection) requireStatus(streamID uint32, status string) {
	c.t.Helper()
	frame := readFrame[*http2.MetaHeadersFrame](c)
	requireEqual(c.t, "the answered stream", frame.StreamID, streamID)
	requireEqual(c.t, "the status", frame.PseudoValue("status"), status)
}

func TestResponseStaysWithinBothWindows(t *testing.T) {
	c := newTestOwner().start(t, Options{}).dialHTTP2(t, zeroWindow)
	requireNoError(t, c.writeHeaders(1, "/large", true))
	c.requireStatus(1, "200")
	random := rand.New(rand.NewPCG(1, 2))
	connectionLimit, streamIncrements, initialWindow, receivedBytes := initialWindowBytes, 0, 0, 0
	for step := range 300 {
		switch increment := 1 + random.IntN(30_000); {
		case step%10 == 0:
			initialWindow = increment
			requireNoError(t, c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(increment)}))
		case random.IntN(2) == 0:
			connectionLimit += increment
			requireNoError(t, c.framer.WriteWindowUpdate(0, uint32(increment)))
		default:
			streamIncrements += increment
			requireNoError(t, c.framer.WriteWindowUpdate(1, uint32(increment)))
		}
		expectedBytes := max(min(connectionLimit, initialWindow+streamIncrements), receivedBytes)
		for receivedBytes < expectedBytes {
			receivedBytes += len(readFrame[*http2.DataFrame](c).Data())
		}
		requireEqual(t, "the number of received bytes", receivedBytes+c.synchronize(), expectedBytes)
	}
}

func TestBlockedResponseDoesNotDelayAnother(t *testing.T) {
	c := newTestOwner().start(t, Options{}).dialHTTP2(t, zeroWindow)
	requireNoError(t, c.writeHeaders(1, "/large", true))
	c.requireStatus(1, "200")
	requireNoError(t, c.writeHeaders(3, "/refuse", true))
	requireNoError(t, c.framer.WriteWindowUpdate(3, 100))
	requireEqual(t, "the body", string(readFrame[*http2.DataFrame](c).Data()), "refused")
}

func TestUnreadBodiesAreBoundedByBothWindows(t *testing.T) {
	const streamWindow = connectionWindowBytes / 4
	c := startServer(t, Options{StreamWindowBytes: streamWindow, NewHandler: ServeWith(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		<-request.Context().Done()
	}))}).dialHTTP2(t)
	fillWindow := func(streamID uint32) {
		requireNoError(t, c.writeHeaders(streamID, "/", false))
		for range streamWindow / maxFrameBytes {
			requireNoError(t, c.framer.WriteData(streamID, false, largeBody[:maxFrameBytes]))
		}
	}
	fillWindow(1)
	requireNoError(t, c.framer.WriteData(1, false, []byte{0}))
	c.requireReset(1, http2.ErrCodeFlowControl)
	requireEqual(t, "the stream whose window is returned", readFrame[*http2.WindowUpdateFrame](c).StreamID, 0)
	for streamID := uint32(3); streamID <= 9; streamID += 2 {
		fillWindow(streamID)
	}
	requireNoError(t, c.writeHeaders(11, "/", false))
	requireNoError(t, c.framer.WriteData(11, false, []byte{0}))
	requireEqual(t, "the code", readFrame[*http2.GoAwayFrame](c).ErrCode, http2.ErrCodeFlowControl)
}

// The requests are several times the connection's window, so a leak of it would stop the client.
func TestEveryKindOfCallReturnsItsWindow(t *testing.T) {
	owner := newTestOwner()
	owner.handler = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.CopyN(io.Discard, request.Body, 1000) })
	client := owner.start(t, Options{}).newClient(t, variant{isHTTP2: true})
	for _, path := range []string{"/echo", "/refuse", "/handler", "/handover"} {
		for range 3 * connectionWindowBytes / (60 << 10) {
			_, err := client.post(path, bytes.NewReader(largeBody[:60<<10]))
			requireNoError(t, err)
		}
	}
}

func TestOnlyAPermanentErrorLetsTheRequestFinish(t *testing.T) {
	owner := newTestOwner()
	owner.handler = comparedHandlers["/error"]
	c := owner.start(t, withOtherTimeoutsLong(Options{})).dialHTTP2(t)
	startRequest := func(streamID uint32, path string) {
		requireNoError(t, c.writeHeaders(streamID, path, false))
		requireNoError(t, c.framer.WriteData(streamID, false, largeBody[:maxFrameBytes]))
	}
	startRequest(1, "/handler")
	for readFrame[*http2.WindowUpdateFrame](c).StreamID != 1 {
	}
	requireNoError(t, c.framer.WriteData(1, true, nil))
	startRequest(3, "/refuse")
	for readFrame[*http2.DataFrame](c).StreamID != 3 {
	}
	requireEqual(t, "the frame after a temporary error", readFrame[http2.Frame](c).Header().Type, http2.FrameRSTStream)
}

func TestResetCallCountsUntilItIsAnswered(t *testing.T) {
	owner := newTestOwner()
	c := owner.start(t, Options{MaxStreams: 2}).dialHTTP2(t)
	for streamID := uint32(1); streamID <= 5; streamID += 2 {
		requireNoError(t, c.writeHeaders(streamID, "/hold", true))
		requireNoError(t, c.framer.WriteRSTStream(streamID, http2.ErrCodeCancel))
	}
	c.requireReset(5, http2.ErrCodeRefusedStream)
	receive(t, owner.held).answer()
	waitUntil(t, "a call is released", func() bool { return owner.openCount.Load() == 1 })
	requireNoError(t, c.writeHeaders(7, "/refuse", true))
	c.requireStatus(7, "429")
}

func TestOversizedHeadersFailOnlyTheirCall(t *testing.T) {
	owner := newTestOwner()
	c := owner.start(t, Options{}).dialHTTP2(t)
	requireNoError(t, c.writeHeaders(1, "/echo", true, "x-large", strings.Repeat("x", maxHeaderBytes), "x-echo", "indexed"))
	c.requireStatus(1, "431")
	requireNoError(t, c.writeHeaders(3, "/echo", true, "x-echo", "indexed"))
	requireEqual(t, "the echoed header", readFrame[*http2.MetaHeadersFrame](c).RegularFields()[0].Value, "indexed")
	requireEqual(t, "the number of calls that reached the handler", owner.startCount.Load(), 1)
}

func TestMalformedRequestIsNotDelivered(t *testing.T) {
	owner := newTestOwner()
	c := owner.start(t, Options{}).dialHTTP2(t)
	for index, fields := range [][]string{
		{"Upper", "a"}, {"", "a"}, {"a", "b\r\n"}, {":path", "/"}, {":status", "200"}, {"a", "b", ":authority", "c"}, {"connection", "close"}, {"te", "gzip"},
		{"content-length", "+4"}, {"content-length", "3"}, {"content-length", "5"}, {"content-length", "5", "content-length", "4"},
	} {
		streamID := uint32(2*index + 1)
		requireNoError(t, c.writeHeaders(streamID, "/hold", false, fields...))
		requireNoError(t, c.framer.WriteData(streamID, true, []byte("body")))
		c.requireReset(streamID, http2.ErrCodeProtocol)
		c.synchronize()
	}
	requireEqual(t, "the number of delivered bodies", len(owner.held), 0)
}

func TestDrainServesACallThatCrossedTheFirstGoAway(t *testing.T) {
	owner := newTestOwner()
	server := owner.start(t, withOtherTimeoutsLong(Options{LoopCount: 1}))
	c := server.dialHTTP2(t)
	c.synchronize()
	server.loops[0].Post(server.loops[0].drain)
	requireEqual(t, "the first limit", readFrame[*http2.GoAwayFrame](c).LastStreamID, math.MaxInt32)
	requireNoError(t, c.writeHeaders(1, "/hold", true))
	requireNoError(t, c.framer.WritePing(true, readFrame[*http2.PingFrame](c).Data))
	requireEqual(t, "the final limit", readFrame[*http2.GoAwayFrame](c).LastStreamID, 1)
	requireNoError(t, c.writeHeaders(3, "/hold", true))
	c.requireReset(3, http2.ErrCodeRefusedStream)
	receive(t, owner.held).answer()
	c.requireStatus(1, "200")
	c.waitForClose()
}

func TestHTTP2Timeouts(t *testing.T) {
	for name, test := range map[string]struct {
		options Options
		run     func(*rawConnection, *testOwner)
	}{
		"incomplete headers": {Options{HeaderTimeout: shortTimeout}, func(c *rawConnection, _ *testOwner) {
			_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: c.encodeHeaders("/")})
			c.waitForClose()
		}},
		"incomplete body": {Options{BodyTimeout: shortTimeout}, func(c *rawConnection, _ *testOwner) {
			requireNoError(c.t, c.writeHeaders(1, "/echo", false))
			c.requireReset(1, http2.ErrCodeInternal)
		}},
		"no window": {Options{SendTimeout: shortTimeout}, func(c *rawConnection, owner *testOwner) {
			requireNoError(c.t, c.writeHeaders(1, "/large", true))
			c.requireReset(1, http2.ErrCodeInternal)
			waitUntil(c.t, "the receiver learns of the timeout", func() bool { return owner.sendTimeoutCount.Load() == 1 })
		}},
		"no reads": {Options{SendTimeout: shortTimeout}, func(c *rawConnection, owner *testOwner) {
			requireNoError(c.t, c.framer.WriteWindowUpdate(0, 1<<30))
			requireNoError(c.t, c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}))
			requireNoError(c.t, c.writeHeaders(1, "/large", true))
			waitUntil(c.t, "the receiver learns of the timeout", func() bool { return owner.sendTimeoutCount.Load() == 1 })
		}},
		"unanswered ping": {Options{PingTimeout: shortTimeout}, func(c *rawConnection, _ *testOwner) {
			requireEqual(c.t, "whether the ping is an answer", readFrame[*http2.PingFrame](c).IsAck(), false)
			c.waitForClose()
		}},
		"idle": {Options{IdleTimeout: shortTimeout, HeaderTimeout: 30 * shortTimeout}, func(c *rawConnection, _ *testOwner) {
			requireEqual(c.t, "the code", readFrame[*http2.GoAwayFrame](c).ErrCode, http2.ErrCodeNo)
			c.waitForClose()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			owner := newTestOwner()
			test.run(owner.start(t, withOtherTimeoutsLong(test.options)).dialHTTP2(t), owner)
			owner.waitForRelease(t)
		})
	}
}
