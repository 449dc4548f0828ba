#include "textflag.h"

// func prefetchElements(array []byte, stride int, indexes []uint32)
// A prefetch of an invalid address does not fault, so the bounds need no check.
TEXT ·prefetchElements(SB), NOSPLIT, $0-56
	MOVQ array_base+0(FP), AX
	MOVQ stride+24(FP), BX
	MOVQ indexes_base+32(FP), SI
	MOVQ indexes_len+40(FP), CX
	JMP  test

next:
	MOVL       (SI), DX
	IMULQ      BX, DX
	PREFETCHT0 (AX)(DX*1)
	ADDQ       $4, SI

test:
	DECQ CX
	JGE  next
	RET
