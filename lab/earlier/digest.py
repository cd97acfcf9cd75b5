import sys,glob,struct,os
d=sys.argv[1]; N=int(os.environ.get('LAB_N',1)); 
R=[]; SH=open('/dev/shm/nudgelab.shared','rb').read()
for f in glob.glob(d+'/q*'):
    for r in struct.iter_unpack('13q',open(f,'rb').read(104*30000)):
        if r[0]==0: break
        R.append(r)
def q(v,p): v=sorted(v); return v[int(p*(len(v)-1))]/1e3 if v else 0
def m(T,i,k=1): return sum(r[i] for r in T)/max(len(T),1)/k
for l in open(d+'/phases'):
  name,a,b=l.split(); a=int(a); b=int(b)
  for v in range(N if name!='native' else 1):
    P=[r for r in R if a<=r[0]<b and (N==1 or name=='native' or (r[0]//100_000_000%N==v and r[0]%100_000_000>10_000_000))]
    P.sort(key=lambda r:r[2]); T=P[int(.985*len(P)):int(.995*len(P))]
    one=[r[4] for r in P if r[3]==1]; w=[r[6] for r in P if r[5]==1 and r[6]>8000]
    clean=[r[2] for r in P if not r[8] and not r[9]]
    S=[s for s in range(a//10**8+1,b//10**8) if s%N==v]; C=[sum(struct.unpack_from('I',SH,68+64*(s%4096)+4*i)[0] for s in S) for i in range(16)]
    if name!='native' and str(v) in os.environ.get('LAB_C','0'): print(' '.join(f'{n}={100*c/max(C[12],1):.1f}' for n,c in zip('nud late moved slept unw crowd x x unw unmute volM volO all pre mv us'.split(),C) if c and n!='all'))
    print(f"{name[:3]}{v} q {q([r[2] for r in P],.5):.0f}/{q([r[2] for r in P],.99):.0f} late {q([r[1] for r in P],.5):.0f}/{q([r[1] for r in P],.99):.0f} m {q(one,.5):.0f}/{q(one,.72):.0f}/{q(one,.99):.0f} w {q(w,.5):.0f} cs {m(P,8):.2f},{m(P,9):.2f} nocs {q(clean,.99):.0f}|T late {m(T,1,1e3):.0f} {m(T,3):.1f}m={m(T,4,1e3):.0f} off {m(T,12,1e3):.0f} l1 {q([r[1] for r in P if not r[11]],.99):.0f}")
