import sys,re,collections
name={}; out={}; S=collections.defaultdict(lambda:[0,0,0]); ev=[]
for l in sys.stdin:
    m=re.match(r'\s*(.*?)\s+(-?\d+)/(-?\d+)\s+([\d.]+): PERF_RECORD_SWITCH_CPU_WIDE (IN|OUT)\s+(preempt)?\s*\w+ pid/tid:\s*(-?\d+)/(-?\d+)',l)
    if m: ev.append(m.groups())
for l in open('/tmp/ps'):
    w=l.split(); k=w[2][:12]
    if 'workload' in l: k=('svc' if ' graph' in l else 'scan')+('E' if 'evict' in w[2] else '')
    name[w[1]]=k
N=collections.Counter()
for c,p,t,at,way,pre,op,ot in ev:
    at=float(at)
    if way=='OUT':
        N[name.get(t,c[:7])]+=1
        if pre and t!='0': out[t]=(at,name.get(ot,'other'))
    elif t in out:
        a,by=out.pop(t); s=S[name.get(t,'other'),by]; s[0]+=1; s[1]+=at-a; s[2]+=at-a>100e-6
print('switches/s',N.most_common(9))
print('victim<by n,mean us,n>100us:','; '.join('%s<%s %d,%d,%d'%(*k,s[0],s[1]/s[0]*1e6,s[2]) for k,s in sorted(S.items(),key=lambda x:-x[1][1]) if k[0][:3] in('svc','urg','don') and s[0]>19 and k[0]!='donor-bulk')[:900])
