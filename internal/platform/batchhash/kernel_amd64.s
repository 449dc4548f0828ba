#include "textflag.h"
#include "go_asm.h"

// Each register has one word of all 16 lanes: Z0 to Z15 the message schedule, and Z16 to Z23 the variables a to h.
// Z24 to Z26 are temporaries, Z28 and Z29 are a step of transposeIndexes, and Z30 is byteSwapIndexes.

#define LOAD_LANE(lane, w) VMOVDQU32 (lane*const_laneBytes)(SI), w; VPSHUFB Z30, w, w
#define LOAD_STEP(step) VMOVDQU32 (step*128)(R9), Z28; VMOVDQU32 (step*128+64)(R9), Z29
#define EXCHANGE(x, y) VMOVDQA32 x, Z24; VPERMT2D y, Z28, x; VPERMT2D Z24, Z29, y

// Between blocks, digests holds the intermediate hash.
#define START(row, x) VPBROADCASTD (row*4)(R8), x; VMOVDQU32 x, (row*64)(DI)
#define ACCUMULATE(row, x) VPADDD (row*64)(DI), x, x; VMOVDQU32 x, (row*64)(DI)
#define FINISH(row, x) VPSHUFB Z30, x, x; VMOVDQU32 x, (row*64)(DI)

// ADD_SIGMA adds the exclusive or of x rotated by r1, x rotated by r2, and x under the instruction third by r3.
#define ADD_SIGMA(x, r1, r2, third, r3, sum) \
	VPRORD     $r1, x, Z24;          \
	VPRORD     $r2, x, Z25;          \
	third      $r3, x, Z26;          \
	VPTERNLOGD $0x96, Z26, Z25, Z24; \
	VPADDD     Z24, sum, sum

// ADD_LOGIC adds a function of three words: the truth table 0xca is Ch, and 0xe8 is Maj.
#define ADD_LOGIC(table, x, y, z, sum) VMOVDQA32 x, Z24; VPTERNLOGD $table, z, y, Z24; VPADDD Z24, sum, sum

#define ROUND(index, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (index*4)(AX), w, Z24;  \
	VPADDD      Z24, h, h;              \
	ADD_LOGIC(0xca, e, f, g, h);        \
	ADD_SIGMA(e, 6, 11, VPRORD, 25, h); \
	VPADDD      h, d, d;                \
	ADD_LOGIC(0xe8, a, b, c, h);        \
	ADD_SIGMA(a, 2, 13, VPRORD, 22, h)

// SCHEDULE replaces a word with the one for 16 rounds later.
#define SCHEDULE(w0, w1, w9, w14) ADD_SIGMA(w1, 7, 18, VPSRLD, 3, w0); VPADDD w9, w0, w0; ADD_SIGMA(w14, 17, 19, VPSRLD, 10, w0)

// kernel_amd64.go declares the arguments.
TEXT ·runKernel(SB), NOSPLIT, $0-56
	MOVQ            digests+0(FP), DI
	MOVQ            lanes+8(FP), SI
	MOVQ            blockCount+16(FP), CX
	MOVQ            initial+24(FP), R8
	MOVQ            byteSwap+40(FP), AX
	MOVQ            transpose+48(FP), R9
	VBROADCASTI32X4 (AX), Z30
	START(0, Z16); START(1, Z17); START(2, Z18); START(3, Z19)
	START(4, Z20); START(5, Z21); START(6, Z22); START(7, Z23)

block:
	LOAD_LANE(0, Z0); LOAD_LANE(1, Z1); LOAD_LANE(2, Z2); LOAD_LANE(3, Z3)
	LOAD_LANE(4, Z4); LOAD_LANE(5, Z5); LOAD_LANE(6, Z6); LOAD_LANE(7, Z7)
	LOAD_LANE(8, Z8); LOAD_LANE(9, Z9); LOAD_LANE(10, Z10); LOAD_LANE(11, Z11)
	LOAD_LANE(12, Z12); LOAD_LANE(13, Z13); LOAD_LANE(14, Z14); LOAD_LANE(15, Z15)
	LOAD_STEP(0)
	EXCHANGE(Z0, Z1); EXCHANGE(Z2, Z3); EXCHANGE(Z4, Z5); EXCHANGE(Z6, Z7)
	EXCHANGE(Z8, Z9); EXCHANGE(Z10, Z11); EXCHANGE(Z12, Z13); EXCHANGE(Z14, Z15)
	LOAD_STEP(1)
	EXCHANGE(Z0, Z2); EXCHANGE(Z1, Z3); EXCHANGE(Z4, Z6); EXCHANGE(Z5, Z7)
	EXCHANGE(Z8, Z10); EXCHANGE(Z9, Z11); EXCHANGE(Z12, Z14); EXCHANGE(Z13, Z15)
	LOAD_STEP(2)
	EXCHANGE(Z0, Z4); EXCHANGE(Z1, Z5); EXCHANGE(Z2, Z6); EXCHANGE(Z3, Z7)
	EXCHANGE(Z8, Z12); EXCHANGE(Z9, Z13); EXCHANGE(Z10, Z14); EXCHANGE(Z11, Z15)
	LOAD_STEP(3)
	EXCHANGE(Z0, Z8); EXCHANGE(Z1, Z9); EXCHANGE(Z2, Z10); EXCHANGE(Z3, Z11)
	EXCHANGE(Z4, Z12); EXCHANGE(Z5, Z13); EXCHANGE(Z6, Z14); EXCHANGE(Z7, Z15)
	MOVQ constants+32(FP), AX
	MOVQ $4, BX

rounds:
	ROUND(0, Z0, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	ROUND(1, Z1, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22)
	ROUND(2, Z2, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21)
	ROUND(3, Z3, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20)
	ROUND(4, Z4, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19)
	ROUND(5, Z5, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18)
	ROUND(6, Z6, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17)
	ROUND(7, Z7, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16)
	ROUND(8, Z8, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	ROUND(9, Z9, Z23, Z16, Z17, Z18, Z19, Z20, Z21, Z22)
	ROUND(10, Z10, Z22, Z23, Z16, Z17, Z18, Z19, Z20, Z21)
	ROUND(11, Z11, Z21, Z22, Z23, Z16, Z17, Z18, Z19, Z20)
	ROUND(12, Z12, Z20, Z21, Z22, Z23, Z16, Z17, Z18, Z19)
	ROUND(13, Z13, Z19, Z20, Z21, Z22, Z23, Z16, Z17, Z18)
	ROUND(14, Z14, Z18, Z19, Z20, Z21, Z22, Z23, Z16, Z17)
	ROUND(15, Z15, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z16)
	DECQ BX
	JZ   accumulate
	SCHEDULE(Z0, Z1, Z9, Z14); SCHEDULE(Z1, Z2, Z10, Z15)
	SCHEDULE(Z2, Z3, Z11, Z0); SCHEDULE(Z3, Z4, Z12, Z1)
	SCHEDULE(Z4, Z5, Z13, Z2); SCHEDULE(Z5, Z6, Z14, Z3)
	SCHEDULE(Z6, Z7, Z15, Z4); SCHEDULE(Z7, Z8, Z0, Z5)
	SCHEDULE(Z8, Z9, Z1, Z6); SCHEDULE(Z9, Z10, Z2, Z7)
	SCHEDULE(Z10, Z11, Z3, Z8); SCHEDULE(Z11, Z12, Z4, Z9)
	SCHEDULE(Z12, Z13, Z5, Z10); SCHEDULE(Z13, Z14, Z6, Z11)
	SCHEDULE(Z14, Z15, Z7, Z12); SCHEDULE(Z15, Z0, Z8, Z13)
	ADDQ $64, AX
	JMP  rounds

accumulate:
	ACCUMULATE(0, Z16); ACCUMULATE(1, Z17); ACCUMULATE(2, Z18); ACCUMULATE(3, Z19)
	ACCUMULATE(4, Z20); ACCUMULATE(5, Z21); ACCUMULATE(6, Z22); ACCUMULATE(7, Z23)
	ADDQ $64, SI
	DECQ CX
	JNZ  block

	LOAD_STEP(0)
	EXCHANGE(Z16, Z17); EXCHANGE(Z18, Z19); EXCHANGE(Z20, Z21); EXCHANGE(Z22, Z23)
	LOAD_STEP(1)
	EXCHANGE(Z16, Z18); EXCHANGE(Z17, Z19); EXCHANGE(Z20, Z22); EXCHANGE(Z21, Z23)
	LOAD_STEP(2)
	EXCHANGE(Z16, Z20); EXCHANGE(Z17, Z21); EXCHANGE(Z18, Z22); EXCHANGE(Z19, Z23)
	FINISH(0, Z16); FINISH(1, Z17); FINISH(2, Z18); FINISH(3, Z19)
	FINISH(4, Z20); FINISH(5, Z21); FINISH(6, Z22); FINISH(7, Z23)
	VZEROUPPER
	RET
