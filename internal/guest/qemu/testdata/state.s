# A guest that gives two processors and the devices a state of its own, waits, and then writes down what they hold.
# Processor n has the 32 KiB at AREAS + n*AREA: a word that says how far it has come, and from 0x100 its lines of text.

	.set AREAS, 0x20000
	.set AREA, 0x8000
	.set GO, 0x1f000	# the test sets this word to end the wait
	.set WAITING, 1
	.set DONE, 2
	.set TABLES, 0x10000
	.set LAPIC, 0xfee00000
	.set IOAPIC, 0xfec00000
	.set HPET, 0xfed00000

	.code16
	cli
	xor %ax, %ax
	mov %ax, %es
	mov $0x0230, %ax	# read the rest
	mov $2, %cx
	xor %dh, %dh
	mov $0x7e00, %bx
	int $0x13
	ljmp $0, $entry
	.org 510
	.word 0xaa55

	.org 0x400		# 0x8000, where the second processor begins too
entry:	cli
	xor %ax, %ax
	mov %ax, %ds
	mov $TABLES>>4, %ax	# map 4 GiB to themselves
	mov %ax, %es
	movl $TABLES+0x1003, %es:0
	.irp i, 0, 1, 2, 3
	movl $TABLES+0x2003+\i*0x1000, %es:0x1000+\i*8
	.endr
	mov $0x83, %eax
	mov $0x2000, %di
1:	mov %eax, %es:(%di)
	add $8, %di
	add $0x200000, %eax
	jnc 1b
	mov $TABLES, %eax
	mov %eax, %cr3
	mov $0x620, %eax
	mov %eax, %cr4
	mov $0xc0000080, %ecx
	mov $0x901, %eax
	xor %edx, %edx
	wrmsr
	lgdt gdt
	mov $0x80010033, %eax
	mov %eax, %cr0
	ljmp $8, $long

gdt:	.word 23		# the null descriptor is also the table's pointer
	.long gdt
	.word 0
	.quad 0x00af9b000000ffff, 0x00cf93000000ffff

	.code64

# Each of these runs twice: first it sets something, and after the wait it says what that holds.

	.macro say name		# and %rax
	call say
	.asciz "\name"
	.endm

	.macro put port, value
	mov $\port, %dx
	mov $\value, %al
	out %al, %dx
	.endm

	.macro port name, port, value, from
	.if SETTING
	put \port, \value
	.else
	mov $\port\from, %dx
	xor %eax, %eax
	in %dx, %al
	say \name
	.endif
	.endm

	.macro indexed name, port, index, value
	put \port, \index
	port \name, \port+1, \value
	.endm

	.macro mapped name, address, value
	mov $\address, %edx
	.if SETTING
	movl $\value, (%rdx)
	.else
	mov (%rdx), %eax
	say \name
	.endif
	.endm

	.macro msr name, number, value
	mov $\number, %ecx
	.if SETTING
	mov $(\value)&0xffffffff, %eax
	mov $(\value)>>32, %edx
	wrmsr
	.else
	rdmsr
	shl $32, %rdx
	or %rdx, %rax
	say \name
	.endif
	.endm

	.macro register name, value
	.if SETTING
	mov $\value, %rax
	mov %rax, %\name
	.else
	mov %\name, %rax
	say \name
	.endif
	.endm

	.macro processor
	register cr0, 0x80050033
	register cr2, 0x123456789a
	register cr3, TABLES+0x18
	register cr4, 0x7a8
	register cr8, 5
	register dr0, 0x1111110
	register dr1, 0x2222220
	register dr2, 0x3333330
	register dr3, 0x4444440
	register dr6, 0xffff0ff5
	register dr7, 0x10405
	.irp segment, ds, es, fs, gs, ss
	register \segment, 16
	.endr
	msr efer, 0xc0000080, 0xd01
	msr star, 0xc0000081, 0x23001000000000
	msr lstar, 0xc0000082, 0x7001002003
	msr cstar, 0xc0000083, 0x7004005006
	msr fmask, 0xc0000084, 0x47700
	msr fs_base, 0xc0000100, 0x7007008009
	msr gs_base, 0xc0000101, 0x700a00b00c
	msr kernel_gs_base, 0xc0000102, 0x700d00e00f
	msr tsc_aux, 0xc0000103, 0x1234
	msr sysenter_cs, 0x174, 0x10
	msr sysenter_esp, 0x175, 0x7010011012
	msr sysenter_eip, 0x176, 0x7013014015
	msr mcg_status, 0x17a, 1
	msr misc_enable, 0x1a0, 0x1800
	msr mtrr_base, 0x20e, 0x40000004
	msr mtrr_mask, 0x20f, 0xfff0000800
	msr mtrr_fixed, 0x26f, 0x0505050504040404
	msr pat, 0x277, 0x0407050600070106
	msr mtrr_default, 0x2ff, 0xc04
	msr mc0_address, 0x402, 0x56789000
	mapped lapic_spurious, LAPIC+0xf0, 0x1ef
	mapped lapic_destination, LAPIC+0xd0, 0x04000000
	mapped lapic_timer, LAPIC+0x320, 0x300ec
	mapped lapic_error, LAPIC+0x370, 0xfe
	mapped lapic_divisor, LAPIC+0x3e0, 3
	mapped lapic_count, LAPIC+0x380, 0x7654321
	mapped lapic_command, LAPIC+0x300, 0x40085	# interrupts itself, which stays pending
	mapped lapic_pending, LAPIC+0x240, 0
	.endm

	.macro devices
	port pic_mask, 0x21, 0xab
	port second_pic_mask, 0xa1, 0xcd
	port pic_levels, 0x4d1, 0x0e
	port dma_page, 0x81, 0x5a
	port system_control, 0x92, 2
	port serial_line, 0x3fb, 0x1b
	port serial_interrupts, 0x3f9, 5
	port serial_scratch, 0x3ff, 0x77
	port serial_modem, 0x3fc, 0x1b	# with a loop back
	port serial_data, 0x3f8, 0x42
	port acpi_enable, 0x602, 0x20
	indexed cmos, 0x70, 0x48, 0x99
	indexed rtc_alarm, 0x70, 1, 0x33
	indexed vga_cursor, 0x3d4, 0x0f, 0x21
	indexed vga_font, 0x3c4, 3, 4
	indexed vga_compare, 0x3ce, 2, 9
	mapped vga_text, 0xb8100, 0x1e691e48
	movl $IOAPIC, %edx
	movl $0x1a, (%rdx)
	mapped ioapic_route, IOAPIC+0x10, 0x1a055
	mapped hpet_counter, HPET+0xf0, 0x13579b
	mapped hpet_comparator, HPET+0x128, 0x2468ac
	.if SETTING
	put 0x43, 0xb2
	put 0x64, 0x20		# leaves an answer in the keyboard's controller
	put 0x3c8, 7
	.else
	put 0x43, 0xe8
	in $0x42, %al
	and $0x3f, %eax
	say pit_mode
	in $0x64, %al
	say keyboard_status
	in $0x60, %al
	say keyboard_answer
	put 0x3c7, 7
	.endif
	port vga_red, 0x3c9, 1
	port vga_green, 0x3c9, 2
	port vga_blue, 0x3c9, 3
	.endm

long:	mov $LAPIC+0x20, %eax
	mov (%rax), %ebp
	shr $24, %ebp
	imul $AREA, %ebp
	add $AREAS, %ebp
	lea AREA(%rbp), %rsp
	.set SETTING, 1
	cmp $AREAS, %ebp
	jne 1f
	mapped init, LAPIC+0x300, 0xc4500
	mapped startup, LAPIC+0x300, 0xc4608
	devices
1:	processor
	lidt gdt

	# Arithmetic raises the flags, since an emulator keeps those apart from the ones that were loaded.
	fninit
	push $0x0b7f
	fldcw (%rsp)
	fldpi
	fldz
	fdivr %st(1), %st
	fldl2e
	fsqrt
	fiadds (%rsp)
	movq $0x5f80, (%rsp)
	ldmxcsr (%rsp)
	pop %rax
	cvtsi2ss %eax, %xmm0
	sqrtss %xmm0, %xmm0	# inexact
	xorps %xmm1, %xmm1
	divss %xmm1, %xmm0	# by zero
	divss %xmm1, %xmm1	# invalid
	.irp bits, 0x7f000000, 0x00800001	# overflow and underflow
	mov $\bits, %eax
	movd %eax, %xmm0
	mulss %xmm0, %xmm0
	.endr
	.irp n, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
	movups entry+\n*4, %xmm\n
	.endr
	.set n, 0
	.irp r, rax, rbx, rdx, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15
	mov entry+n, %\r
	.set n, n+3
	.endr
	add %rbx, %rax
	std

	movl $WAITING, (%rbp)
1:	mov GO, %ecx
	jrcxz 1b

	pushf
	cld
	push %rdi
	lea 0x100(%rbp), %rdi
	.irp r, rax, rbx, rdx, rsi, rsp, r8, r9, r10, r11, r12, r13, r14, r15
	mov %\r, %rax
	say \r
	.endr
	.irp r, rdi, rflags
	pop %rax
	say \r
	.endr
	sub $1024, %rsp
	.irp table, gdt, idt
	s\table (%rsp)
	mov (%rsp), %rax
	say \table
	.endr
	fxsave64 (%rsp)
	.set n, 0
	.irp word, x87_status, x87_instruction, x87_operand, mxcsr
	mov n(%rsp), %rax
	say \word
	.set n, n+8
	.endr
	mov $32, %ebx
1:	mov (%rsp,%rbx), %rax
	say x87_or_xmm
	add $8, %ebx
	cmp $416, %ebx
	jb 1b
	fnstenv (%rsp)
	mov 12(%rsp), %eax
	say x87_code_offset
	mov 20(%rsp), %eax
	say x87_data_offset
	movzwl 16(%rsp), %eax
	say x87_code_selector
	movzwl 24(%rsp), %eax
	say x87_data_selector
	.set SETTING, 0
	processor
	cmp $AREAS, %ebp
	jne 3f
	devices
	mov $0x80000000, %ebx	# the configuration of everything on the PCI bus
1:	mov %ebx, %eax
	mov $0xcf8, %dx
	out %eax, %dx
	mov $0xcfc, %dx
	in %dx, %eax
	cmp $-1, %eax
	je 2f
	mov %rbx, %rdx
	shl $32, %rdx
	or %rdx, %rax
	say pci
2:	add $4, %bx
	jnc 1b
3:	movl $DONE, (%rbp)
1:	hlt
	jmp 1b

# say writes a line at %rdi, with the text that follows its call and %rax.
say:	xchg %rsi, (%rsp)
	push %rax
	push %rdx
	mov %rax, %rdx
1:	lodsb
	stosb
	test %al, %al
	jnz 1b
	movb $'=', -1(%rdi)
	mov $16, %ecx
1:	rol $4, %rdx
	mov %edx, %eax
	and $15, %eax
	mov digits(%rax), %al
	stosb
	loop 1b
	mov $'\n', %al
	stosb
	pop %rdx
	pop %rax
	xchg %rsi, (%rsp)
	ret
digits:	.ascii "0123456789abcdef"
