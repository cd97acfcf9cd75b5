// Has the dynamic loader but no library, like Go's position-independent programs without cgo.
asm(".globl _start; _start: mov $231, %eax; xor %edi, %edi; syscall");  // exit_group(0)
