import struct,glob,bisect,collections,os,sys
R=collections.defaultdict(list); services=[]
for f in glob.glob('/dev/shm/fftrace/*'):
    rs=[r for r in struct.iter_unpack('16q',open(f,'rb').read()) if r[0]]; os.unlink(f)
    for r in rs: R[r[0]].append((r[1]&1023,r[2:]))
end=sorted(t[5] for k,t in R[2])[-3000]; lo=end-1.5e9
def index(kind,i):
    d=collections.defaultdict(list)
    for k,t in R[kind]:
        if t[i]>lo: d[k].append((t[i],t))
    for v in d.values(): v.sort()
    return d
A,D,H,C=index(2,4),index(3,0),index(4,0),index(1,0)
def nxt(d,k,a):
    v=d[k]; i=bisect.bisect(v,(a,)); return v[i][1] if i<len(v) else None
rows=[]
for k,v in A.items():
  for at,a in v:
    if at>end: continue
    i=bisect.bisect(C[k],(at,))-1
    if i<0 or C[k][i][1][1]<at: continue
    c=C[k][i][1]; d=nxt(D,k,at); h=d and nxt(H,k,d[4])
    if not h or h[6]>c[1]: continue
    rows.append(dict(all=c[1]-c[0],notice=a[0]-c[0],pick=a[2]-a[0],lock=a[3]-a[2],decide=a[4]-a[3],tag=a[11]-a[4],toDonor=d[0]-a[11],hOutQ=d[1]-d[0],dInQ=d[2]-d[1],dLate=d[3]-d[2],dRead=d[4]-d[3],dTag=d[11]-d[4],toHost=h[0]-d[11],dOutQ=h[1]-h[0],hInQ=h[2]-h[1],hLate=h[3]-h[2],open=h[4]-h[3],lock2=h[5]-h[4],claim=h[6]-h[5],copy=h[7]-h[6],resume=c[1]-h[7],_hSend=a[5]-a[11],_dSend=d[5]-d[11],_after=h[8]-h[7],_slept=a[7]*1e5,_write=c[2]*1e5))
rows.sort(key=lambda r:r['all']); n=len(rows); print(n,'misses; mean of p20-40|p60-75|p90-97|p98.5-99.5')
bands=[rows[int(a*n):int(b*n)] for a,b in((.2,.4),(.6,.75),(.9,.97),(.985,.995))]
print('; '.join(k+' '+'|'.join('%.*f'%(v<10,v) for v in (sum(r[k] for r in b)/len(b)/1e3 for b in bands)) for k in rows[0] if os.getenv('ALL') or k in 'all notice pick decide toDonor toHost hInQ hLate open copy resume _hSend _after'.split()))
