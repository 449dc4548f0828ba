package callserver

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

var testRefusal = Response{
	Status: http.StatusTooManyRequests, Header: []Field{{Name: "x-cause", Value: "cpu"}}, Body: []byte("shed"), Trailer: []Field{{Name: "grpc-status", Value: "8"}},
}

// writeTogether sends the frames of write in one packet.
func (c *rawConnection) writeTogether(write func()) {
	framer, output := c.framer, new(bytes.Buffer)
	c.framer = http2.NewFramer(output, nil)
	write()
	c.framer = framer
	c.writeText(output.String())
}

func (c *rawConnection) writeCall(streamID uint32, path, token string) {
	_ = c.writeHeaders(streamID, path, false, "authorization", token)
	_ = c.framer.WriteData(streamID, true, []byte("body"))
}

// readBodies returns those of the next count responses, by stream.
func (c *rawConnection) readBodies(count int) map[uint32]string {
	c.t.Helper()
	bodies := map[uint32]string{}
	for len(bodies) < count {
		frame := readFrame[*http2.DataFrame](c)
		bodies[frame.StreamID] += string(frame.Data())
	}
	return bodies
}

// delayRefusals gives the next refusals the longest delay.
func (s *testServer) delayRefusals() {
	s.loops[0].Post(func() { s.loops[0].refusalSchedule.lastDueTime = time.Since(processStartTime) + maxRefusalDelay })
	s.waitForBatch()
}

func TestShedCallGetsItsRefusal(t *testing.T) {
	forEachVariant(t, func(t *testing.T, v variant) {
		client := newTestOwner().start(t, Options{}).newClient(t, v)
		for _, size := range []int{0, 10, 20_000} {
			response, err := client.post("/shed", bytes.NewReader(largeBody[:size]))
			requireNoError(t, err)
			requireEqual(t, "the response", fmt.Sprintln(response.status, response.header.Get("X-Cause"), response.body, response.trailer.Get("Grpc-Status")), "429 cpu shed 8\n")
		}
	})
}

func TestOnlySimilarCallsOfOneReadAreShedWithoutTheHandler(t *testing.T) {
	owner := newTestOwner()
	server := owner.start(t, Options{LoopCount: 1})
	c, streamID := server.dialHTTP2(t), uint32(1)
	for round := range int64(2) {
		expected := map[uint32]string{}
		c.writeTogether(func() {
			for range 10 {
				for _, call := range [][3]string{{"/shed", "heavy", "shed"}, {"/shed", "light", "body"}, {"/echo", "heavy", "body"}} {
					c.writeCall(streamID, call[0], call[1])
					expected[streamID], streamID = call[2], streamID+2
				}
			}
		})
		requireEqual(t, "the responses", fmt.Sprint(c.readBodies(len(expected))), fmt.Sprint(expected))
		requireEqual(t, "the number of calls that the handler got", owner.startCount.Load(), 21*(round+1))
	}
}

// A new field in the HPACK table takes the index that the previous one had, so the light token's block has the bytes of the heavy one's.
func TestChangeOfTheHeaderTableEndsTheRepetitionOfARefusal(t *testing.T) {
	c := newTestOwner().start(t, Options{}).dialHTTP2(t)
	c.writeTogether(func() {
		for index, token := range strings.Fields("heavy heavy heavy light light") {
			var block bytes.Buffer
			block.WriteString("\x83\x86\x04\x05/shed")
			if index == 0 || index == 3 {
				block.WriteString("\x57\x05" + token)
			} else {
				block.WriteByte(0x80 | 62)
			}
			_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*index + 1), BlockFragment: block.Bytes(), EndHeaders: true})
			_ = c.framer.WriteData(uint32(2*index+1), true, []byte("body"))
		}
	})
	requireEqual(t, "the responses", fmt.Sprint(c.readBodies(5)), "map[1:shed 3:shed 5:shed 7:body 9:body]")
}

func TestBlockThatKeepsTheHeaderTableLeavesItEmpty(t *testing.T) {
	random, keptCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 200_000 {
		block := make([]byte, 1+random.IntN(8))
		for index := range block {
			block[index] = []byte{0, 1, 2, 4, 0x0f, 0x10, 0x1f, 0x20, 0x40, 0x44, 0x7f, 0x82, 0xff}[random.IntN(13)]
		}
		decoder := hpack.NewDecoder(headerTableBytes, nil)
		if _, err := decoder.DecodeFull(block); err != nil || !keepsHeaderTable(block) {
			continue
		}
		keptCount++
		if _, err := decoder.DecodeFull([]byte{0x80 | 62}); err == nil || block[0] == 0x20 {
			t.Fatalf("block %x has changed the table", block)
		}
	}
	if keptCount < 1000 {
		t.Errorf("%d blocks keep the table, expected at least 1000", keptCount)
	}
}

func TestDelayedRefusalsEndWithTheirStreamsAndBeforeAShutdown(t *testing.T) {
	server := newTestOwner().start(t, Options{LoopCount: 1})
	c := server.dialHTTP2(t)
	server.delayRefusals()
	c.writeTogether(func() {
		for _, streamID := range []uint32{1, 3, 9, 11, 21} {
			c.writeCall(streamID, "/shed", "heavy")
		}
		_ = c.framer.WriteRSTStream(1, http2.ErrCodeCancel)
		_ = c.framer.WriteRSTStream(5, http2.ErrCodeCancel)
		_ = c.framer.WriteRSTStream(11, http2.ErrCodeCancel)
		c.writeCall(23, "/short", "heavy")
	})
	requireEqual(t, "the first stream with a response", readFrame[*http2.DataFrame](c).StreamID, 23)
	go func() { _ = server.Shutdown(t.Context()) }()
	requireEqual(t, "the refusals", fmt.Sprint(c.readBodies(3)), "map[3:shed 9:shed 21:shed]")
	c.waitForClose()
}

func TestUrgentRefusalsOvertakeDelayedOnesAndAreSentOnce(t *testing.T) {
	server := newTestOwner().start(t, Options{LoopCount: 1})
	c := server.dialHTTP2(t)
	server.delayRefusals()
	c.writeTogether(func() {
		for index, token := range strings.Fields("heavy urgent heavy urgent urgent heavy") {
			c.writeCall(uint32(2*index+1), "/shed", token)
		}
		_ = c.framer.WriteRSTStream(7, http2.ErrCodeCancel)
	})
	var streamIDs []uint32
	for range 5 {
		streamIDs = append(streamIDs, readFrame[*http2.DataFrame](c).StreamID)
	}
	requireEqual(t, "the order of the refusals", fmt.Sprint(streamIDs), "[3 9 1 5 11]")
	go func() { _ = server.Shutdown(t.Context()) }()
	c.waitForClose()
}

func TestRefusalsRespectTheWindowsAndTheLimitOfStreams(t *testing.T) {
	const streamCount = 8
	server := newTestOwner().start(t, Options{LoopCount: 1, MaxStreams: streamCount})
	c := server.dialHTTP2(t)
	c.writeTogether(func() {
		for index := range uint32(streamCount + 1) {
			c.writeCall(2*index+1, "/shed", "heavy")
		}
		_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	})
	reset := readFrame[*http2.RSTStreamFrame](c)
	requireEqual(t, "the reset", fmt.Sprint(reset.StreamID, reset.ErrCode), "17 REFUSED_STREAM")
	for _, body := range c.readBodies(streamCount) {
		requireEqual(t, "the part of a body that the window permits", body, "s")
	}
	_ = c.Close()
	server.requireEmpty(t)
}

func TestPeerThatTakesNoRefusalsIsClosed(t *testing.T) {
	server := newTestOwner().start(t, withOtherTimeoutsLong(Options{LoopCount: 1, SendTimeout: shortTimeout}))
	c := server.dialHTTP2(t)
	// The refusals exceed the connection's window.
	c.writeTogether(func() {
		for index := range uint32(initialWindowBytes/len(testRefusal.Body) + 1) {
			_ = c.writeHeaders(2*index+1, "/shed", true, "authorization", "heavy")
		}
	})
	c.waitForClose()
	server.requireEmpty(t)
}

func TestResetStreamsLeaveTheQueueOfAPeerThatTakesNoRefusals(t *testing.T) {
	server := newTestOwner().start(t, Options{LoopCount: 1})
	c := server.dialHTTP2(t)
	const openCount, resetCount = initialWindowBytes/len("shed") + 1, 100_000
	c.writeTogether(func() {
		for index := range uint32(openCount + resetCount) {
			_ = c.writeHeaders(2*index+1, "/shed", true, "authorization", "heavy")
			if index >= uint32(openCount) {
				_ = c.framer.WriteRSTStream(2*index+1, http2.ErrCodeCancel)
			}
		}
		_ = c.framer.WritePing(false, [8]byte{})
	})
	readFrame[*http2.PingFrame](c)
	counts := make(chan int)
	server.loops[0].Post(func() { counts <- server.loops[0].shedStreamCount })
	if count := <-counts; count > 2*openCount+1 {
		t.Errorf("the queue has %d streams, expected at most %d", count, 2*openCount+1)
	}
}

func TestRefusalsAreDelayedOnlyAboveTheirRate(t *testing.T) {
	for rate, expected := range map[time.Duration]time.Duration{maxRefusalRate: 0, 2 * maxRefusalRate: maxRefusalDelay} {
		var schedule refusalSchedule
		var maxDelay time.Duration
		for now := time.Hour; now < time.Hour+3*time.Second; now += time.Second / rate {
			maxDelay = max(maxDelay, schedule.addRefusal(now)-now)
		}
		requireEqual(t, fmt.Sprintf("the longest delay of %d refusals a second", rate), maxDelay, expected)
	}
}

// Thousands of calls at once would exceed the limit on answered calls, and be reset.
func TestRefusalWaitsForTheEndOfItsRequestBeforeItTakesACall(t *testing.T) {
	server := newTestOwner().start(t, Options{LoopCount: 1})
	c, l, callCounts := server.dialHTTP2(t), server.loops[0], make(chan int, 2)
	readFrame[*http2.SettingsFrame](c)
	requireNoError(t, c.framer.WritePing(false, [8]byte{}))
	readFrame[*http2.PingFrame](c)
	var input bytes.Buffer
	requireNoError(t, newFrameWriter(&input).writeHeaders(1, "/shed", false))
	l.Post(func() {
		l.forEachConnection(func(accepted *connection) { accepted.processInput(input.Bytes()) })
		for range 2 {
			l.visitConnections(&l.shedding, (*connection).sendRefusals)
			callCounts <- l.pacer.openCallCount
			l.now = l.now.Add(requestEndDelay)
		}
	})
	requireEqual(t, "the calls before and after the delay", fmt.Sprint(receive(t, callCounts), receive(t, callCounts)), "0 1")
	requireEqual(t, "the response", c.readBodies(1)[1], "shed")
}

func TestLoopReportsAPeerThatCancelsMostCalls(t *testing.T) {
	for _, test := range []struct {
		path       string
		code       http2.ErrCode
		resetCount uint32
		expected   bool
	}{
		{"/shed", http2.ErrCodeCancel, 6, true},
		{"/short", http2.ErrCodeCancel, 6, true},
		{"/shed", http2.ErrCodeCancel, 5, false},
		{"/shed", http2.ErrCodeNo, 10, false},
	} {
		server := newTestOwner().start(t, Options{LoopCount: 1})
		c, l, results := server.dialHTTP2(t), server.loops[0], make(chan bool, 2)
		requireNoError(t, c.framer.WritePing(false, [8]byte{}))
		readFrame[*http2.PingFrame](c)
		var input bytes.Buffer
		writer := newFrameWriter(&input)
		for index := range uint32(10) {
			writer.writeCall(2*index+1, test.path, "heavy")
			if index < test.resetCount {
				_ = writer.framer.WriteRSTStream(2*index+1, test.code)
			}
		}
		l.Post(func() {
			l.forEachConnection(func(accepted *connection) {
				accepted.processInput(input.Bytes())
				for range 2 {
					accepted.processInput(nil)
					results <- l.IsPeerCanceling()
				}
			})
		})
		requireEqual(t, fmt.Sprintf("the results of the next two reads after %+v", test), fmt.Sprint(receive(t, results), receive(t, results)), fmt.Sprint(test.expected, false))
	}
}

func TestInvalidFramesOfShedCallsEndTheConnection(t *testing.T) {
	const block = "\x83\x86\x04\x05/shed\x17\x05heavy"
	for name, test := range map[string]struct {
		write    func(*http2.Framer)
		expected http2.ErrCode
	}{
		"even stream": {func(f *http2.Framer) {
			_ = f.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, 6, []byte(block))
		}, http2.ErrCodeProtocol},
		"reset of an idle stream": {func(f *http2.Framer) { _ = f.WriteRSTStream(5, http2.ErrCodeCancel) }, http2.ErrCodeProtocol},
		"short reset":             {func(f *http2.Framer) { _ = f.WriteRawFrame(http2.FrameRSTStream, 0, 3, []byte{0}) }, http2.ErrCodeFrameSize},
		"data inside a header block": {func(f *http2.Framer) {
			_ = f.WriteRawFrame(http2.FrameHeaders, 0, 5, []byte(block))
			_ = f.WriteData(3, true, nil)
		}, http2.ErrCodeProtocol},
	} {
		c := newTestOwner().start(t, Options{LoopCount: 1}).dialHTTP2(t)
		c.writeTogether(func() {
			for _, streamID := range []uint32{1, 3} {
				_ = c.framer.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, streamID, []byte(block))
			}
			test.write(c.framer)
		})
		requireEqual(t, "the error code after "+name, readFrame[*http2.GoAwayFrame](c).ErrCode, test.expected)
	}
}
