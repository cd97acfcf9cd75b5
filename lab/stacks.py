import sys,collections
C=collections.Counter(); W=collections.Counter()
for s in sys.stdin.read().split('\n\n'):
    l=s.strip().split('\n'); comm=l[0].strip(); f=[x.split(None,1)[-1].replace('farfence::','').replace('host::','')[:24] for x in l[1:]]
    if not f or comm=='swapper': continue
    if comm=='urgent':
        call=next((x[10:] for x in f if x.startswith('__x64_sys_')),None)
        if call in('sendto','ioctl','sendmsg'): C[call[:2]+':'+f[0]]+=1
        W[call or 'user']+=1
    if f[0].startswith('native_write_msr') or 'call_function' in f[0]:
        W[comm[:12]+'>'+next((x for x in f[1:] if not any(k in x for k in('ipi','IPI','apic','smp_call','native','call_single'))),'')[:16]]+=1
print(*(f'{k}={v}' for k,v in W.most_common(24))); print(*(f'{k}={v}' for k,v in C.most_common(45)))
