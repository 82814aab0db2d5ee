#!/usr/bin/python3
# toggle.py DIRECTORY SECONDS VARIANT... ; a variant is index=value,index=value
import sys,os,glob,time,re,collections,mmap,random
def snap(T):
    d=collections.Counter()
    for t,c in T:
        try: s=open(t).read().split()
        except OSError: continue
        d[c]+=int(s[0]); d['w'+c]+=int(s[2])
    d['frames']=sum(S[128:256]); d['t']=time.monotonic()
    return d
T=[]
for p in glob.glob('/proc/[0-9]*'):
    try: c=open(p+'/cmdline').read()
    except OSError: continue
    if sys.argv[1] not in c or '\0node\0' not in c: continue
    ts=[(t,open(t+'/comm').read().strip()) for t in glob.glob(p+'/task/*')]
    isdata=any(c.startswith('scene') for t,c in ts)
    for t,c in ts:
        c=re.sub(r'-\d+$','',c)
        if t.split('/')[-1]==p.split('/')[-1]: c='main' if isdata else 'relay'
        if c in('main','relay','scene','gateway','log'): T.append((t+'/schedstat',c))
S=memoryview(mmap.mmap(os.open(os.environ['SUBSPACE_SWITCHES'],os.O_RDWR),65536)).cast('q')
V=sys.argv[3:]; R=[collections.Counter() for v in V]; end=time.time()+float(sys.argv[2])
for i in range(1024,8192): S[i]=0
while time.time()<end:
    for i in random.sample(range(len(V)),len(V)):
        kv=dict(map(int,x.split('=')) for x in V[i].split(','))
        S[15]=20
        for k in range(15): S[k]=kv.get(k,0)
        time.sleep(.02); S[15]=i; a=snap(T); time.sleep(.23); b=snap(T)
        for k in b: R[i][k]+=b[k]-a[k]
for k in range(15): S[k]=0
S[15]=20
C=['main','relay','scene','gateway','log']
print('variant; cores of',C,'sum; wakeups/s main relay; frames/s; ack mean p50 p90 p99')
for i,r in enumerate(R):
    t=r['t']; h=list(S[1024+256*i:1280+256*i]); n=sum(h) or 1
    def q(f):
        s=0
        for j,x in enumerate(h):
            s+=x
            if s>=f*n: return (j+1)/4
    print(f'{V[i]:26}',*[f'{r[c]/t/1e9:.3f}' for c in C],f'= {sum(r[c] for c in C)/t/1e9:.3f};',int(r['wmain']/t),int(r['wrelay']/t),int(r['frames']/t),f'{sum((j+.5)*x for j,x in enumerate(h))/4/n:.2f}',q(.5),q(.9),q(.99))
