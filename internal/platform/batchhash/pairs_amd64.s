#include "textflag.h"

// The kernel hashes two sets of 16 lanes at once, because the rounds of one set wait for their own latency. Each register has
// one word of a set's lanes: Z16 to Z23 are the variables a to h of the first set, and Z24 to Z31 those of the second.
// The message schedule is on the stack, from R10: 64 rows of 128 bytes, each with one word of both sets.

#define LOAD_STEP(step) VMOVDQU32 (step*128)(R9), Z17; VMOVDQU32 (step*128+64)(R9), Z18
#define EXCHANGE(x, y) VMOVDQA32 x, Z16; VPERMT2D y, Z17, x; VPERMT2D Z16, Z18, y
#define LOAD_LANE(lane, w) MOVL (lane*4)(R11), BX; SHLQ $6, BX; VMOVDQU32 (SI)(BX*1), w; VPSHUFB Z19, w, w
#define STORE_ROW(row, w) VMOVDQA32 w, (row*128)(CX)

// TRANSPOSE_EIGHT exchanges the three lowest bits of each word's register with those of its lane.
#define TRANSPOSE_EIGHT(r0, r1, r2, r3, r4, r5, r6, r7) \
	LOAD_STEP(0); EXCHANGE(r0, r1); EXCHANGE(r2, r3); EXCHANGE(r4, r5); EXCHANGE(r6, r7); \
	LOAD_STEP(1); EXCHANGE(r0, r2); EXCHANGE(r1, r3); EXCHANGE(r4, r6); EXCHANGE(r5, r7); \
	LOAD_STEP(2); EXCHANGE(r0, r4); EXCHANGE(r1, r5); EXCHANGE(r2, r6); EXCHANGE(r3, r7)

// SIGMA sets Z1 to the exclusive or of x rotated by r1, x rotated by r2, and x under the instruction third by r3.
#define SIGMA(x, r1, r2, third, r3) VPRORD $r1, x, Z1; VPRORD $r2, x, Z2; third $r3, x, Z3; VPTERNLOGD $0x96, Z3, Z2, Z1

// ROUND requires that h already includes the round's constant and word. The truth table 0xca is Ch, and 0xe8 is Maj.
#define ROUND(a, b, c, d, e, f, g, h) \
	VMOVDQA32 e, Z4; VPTERNLOGD $0xca, g, f, Z4; VPADDD Z4, h, h; \
	SIGMA(e, 6, 11, VPRORD, 25); VPADDD Z1, h, h; VPADDD h, d, d;  \
	VMOVDQA32 a, Z4; VPTERNLOGD $0xe8, c, b, Z4;                   \
	SIGMA(a, 2, 13, VPRORD, 22); VPADDD Z1, Z4, Z4; VPADDD Z4, h, h

// Each of these three starts a round for one set, whose words are at offset in a row. AX has the constants, and CX the rows.
// ADD_AND_SCHEDULE also computes the word for 16 rounds later.
#define ADD_CONSTANT(round, offset, h) VPADDD.BCST (round*4)(AX), h, h
#define ADD_WORD(round, offset, h) ADD_CONSTANT(round, offset, h); VPADDD (round*128+offset)(CX), h, h
#define ADD_AND_SCHEDULE(round, offset, h) \
	VMOVDQA32 (round*128+offset)(CX), Z0; ADD_CONSTANT(round, offset, h); VPADDD Z0, h, h;          \
	VMOVDQA32 ((round+1)*128+offset)(CX), Z5; SIGMA(Z5, 7, 18, VPSRLD, 3); VPADDD Z1, Z0, Z0;       \
	VPADDD    ((round+9)*128+offset)(CX), Z0, Z0;                                                   \
	VMOVDQA32 ((round+14)*128+offset)(CX), Z5; SIGMA(Z5, 17, 19, VPSRLD, 10); VPADDD Z1, Z0, Z0;    \
	VMOVDQA32 Z0, ((round+16)*128+offset)(CX)

#define EIGHT_ROUNDS(START) \
	START(0, 0, Z23); ROUND(Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23); START(0, 64, Z31); ROUND(Z24, Z25, Z26, Z27, Z28, Z29, Z30, Z31); \
	START(1, 0, Z22); ROUND(Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22); START(1, 64, Z30); ROUND(Z31, Z24, Z25, Z26, Z27, Z28, Z29, Z30); \
	START(2, 0, Z21); ROUND(Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21); START(2, 64, Z29); ROUND(Z30, Z31, Z24, Z25, Z26, Z27, Z28, Z29); \
	START(3, 0, Z20); ROUND(Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20); START(3, 64, Z28); ROUND(Z29, Z30, Z31, Z24, Z25, Z26, Z27, Z28); \
	START(4, 0, Z19); ROUND(Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19); START(4, 64, Z27); ROUND(Z28, Z29, Z30, Z31, Z24, Z25, Z26, Z27); \
	START(5, 0, Z18); ROUND(Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18); START(5, 64, Z26); ROUND(Z27, Z28, Z29, Z30, Z31, Z24, Z25, Z26); \
	START(6, 0, Z17); ROUND(Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17); START(6, 64, Z25); ROUND(Z26, Z27, Z28, Z29, Z30, Z31, Z24, Z25); \
	START(7, 0, Z16); ROUND(Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16); START(7, 64, Z24); ROUND(Z25, Z26, Z27, Z28, Z29, Z30, Z31, Z24); \
	ADDQ $32, AX; ADDQ $1024, CX

// EACH_VARIABLE applies a macro to the position and the two registers of each variable. The first rows keep the intermediate hash.
#define EACH_VARIABLE(DO) \
	DO(0, Z16, Z24); DO(1, Z17, Z25); DO(2, Z18, Z26); DO(3, Z19, Z27); DO(4, Z20, Z28); DO(5, Z21, Z29); DO(6, Z22, Z30); DO(7, Z23, Z31)
#define INITIALIZE(row, x, y) VPBROADCASTD (row*4)(R8), x; VMOVDQA32 x, y
#define END_MESSAGE_BLOCK(row, x, y) \
	VPADDD.BCST (row*4)(R8), x, x; VPADDD.BCST (row*4)(R8), y, y; VMOVDQA32 x, (row*128)(R10); VMOVDQA32 y, (row*128+64)(R10)
#define END_PADDING_BLOCK(row, x, y) VPADDD (row*128)(R10), x, x; VPADDD (row*128+64)(R10), y, y; VPSHUFB Z15, x, x; VPSHUFB Z15, y, y

// The outputs are prefetched four at a time, between the rounds. All at once would wait for the processor's miss buffers.
#define PREFETCH_OUTPUT(lane) MOVL (lane*4)(R11), BX; SHLQ $5, BX; PREFETCHT0 (DI)(BX*1)
#define PREFETCH_OUTPUTS PREFETCH_OUTPUT(0); PREFETCH_OUTPUT(1); PREFETCH_OUTPUT(2); PREFETCH_OUTPUT(3); ADDQ $16, R11

// After TRANSPOSE_EIGHT, a register has the digests of the lanes lane and lane + 8.
#define STORE_DIGESTS(lane, x) \
	MOVL (lane*4)(DX), BX; SHLQ $5, BX; VEXTRACTI64X4 $0, x, (DI)(BX*1); \
	MOVL (lane*4+32)(DX), BX; SHLQ $5, BX; VEXTRACTI64X4 $1, x, (DI)(BX*1)

// pairs_amd64.go declares the arguments. The frame has 64 bytes more than the schedule, which it aligns.
TEXT ·runPairKernel(SB), 0, $8256-72
	MOVQ            output+0(FP), DI
	MOVQ            input+8(FP), SI
	MOVQ            outputIndexes+16(FP), DX
	MOVQ            inputIndexes+24(FP), R11
	MOVQ            initial+32(FP), R8
	MOVQ            byteSwap+56(FP), R12
	MOVQ            transpose+64(FP), R9
	LEAQ            63(SP), R10
	ANDQ            $-64, R10
	VBROADCASTI32X4 (R12), Z19
	MOVQ            R10, CX
	MOVQ            $2, R13

loadSet:
	LOAD_LANE(0, Z0); LOAD_LANE(1, Z1); LOAD_LANE(2, Z2); LOAD_LANE(3, Z3)
	LOAD_LANE(4, Z4); LOAD_LANE(5, Z5); LOAD_LANE(6, Z6); LOAD_LANE(7, Z7)
	LOAD_LANE(8, Z8); LOAD_LANE(9, Z9); LOAD_LANE(10, Z10); LOAD_LANE(11, Z11)
	LOAD_LANE(12, Z12); LOAD_LANE(13, Z13); LOAD_LANE(14, Z14); LOAD_LANE(15, Z15)
	TRANSPOSE_EIGHT(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	TRANSPOSE_EIGHT(Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	LOAD_STEP(3)
	EXCHANGE(Z0, Z8); EXCHANGE(Z1, Z9); EXCHANGE(Z2, Z10); EXCHANGE(Z3, Z11)
	EXCHANGE(Z4, Z12); EXCHANGE(Z5, Z13); EXCHANGE(Z6, Z14); EXCHANGE(Z7, Z15)
	STORE_ROW(0, Z0); STORE_ROW(1, Z1); STORE_ROW(2, Z2); STORE_ROW(3, Z3)
	STORE_ROW(4, Z4); STORE_ROW(5, Z5); STORE_ROW(6, Z6); STORE_ROW(7, Z7)
	STORE_ROW(8, Z8); STORE_ROW(9, Z9); STORE_ROW(10, Z10); STORE_ROW(11, Z11)
	STORE_ROW(12, Z12); STORE_ROW(13, Z13); STORE_ROW(14, Z14); STORE_ROW(15, Z15)
	ADDQ $64, R11
	ADDQ $64, CX
	DECQ R13
	JNZ  loadSet

	EACH_VARIABLE(INITIALIZE)
	MOVQ constants+40(FP), AX
	MOVQ R10, CX
	MOVQ DX, R11
	MOVQ $6, R13

schedulingRounds:
	PREFETCH_OUTPUTS
	EIGHT_ROUNDS(ADD_AND_SCHEDULE)
	DECQ R13
	JNZ  schedulingRounds
	MOVQ $2, R13

lastRounds:
	PREFETCH_OUTPUTS
	EIGHT_ROUNDS(ADD_WORD)
	DECQ R13
	JNZ  lastRounds

	EACH_VARIABLE(END_MESSAGE_BLOCK)
	MOVQ paddingConstants+48(FP), AX
	MOVQ $8, R13

paddingRounds:
	EIGHT_ROUNDS(ADD_CONSTANT)
	DECQ R13
	JNZ  paddingRounds

	VBROADCASTI32X4 (R12), Z15
	EACH_VARIABLE(END_PADDING_BLOCK)

	// The transposition needs Z16 to Z18.
	VMOVDQA32 Z16, Z0
	VMOVDQA32 Z17, Z1
	VMOVDQA32 Z18, Z2
	TRANSPOSE_EIGHT(Z0, Z1, Z2, Z19, Z20, Z21, Z22, Z23)
	TRANSPOSE_EIGHT(Z24, Z25, Z26, Z27, Z28, Z29, Z30, Z31)
	STORE_DIGESTS(0, Z0); STORE_DIGESTS(1, Z1); STORE_DIGESTS(2, Z2); STORE_DIGESTS(3, Z19)
	STORE_DIGESTS(4, Z20); STORE_DIGESTS(5, Z21); STORE_DIGESTS(6, Z22); STORE_DIGESTS(7, Z23)
	STORE_DIGESTS(16, Z24); STORE_DIGESTS(17, Z25); STORE_DIGESTS(18, Z26); STORE_DIGESTS(19, Z27)
	STORE_DIGESTS(20, Z28); STORE_DIGESTS(21, Z29); STORE_DIGESTS(22, Z30); STORE_DIGESTS(23, Z31)
	VZEROUPPER
	RET
