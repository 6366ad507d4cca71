#!/usr/bin/env python3
"""Every ten seconds: the cores that old and new router processes use, by thread, and their waits for a core."""
import os, time, collections
t0=time.time(); born={}; last={}; other=set(); names={}; before=None
def kind(n): return 'r' if n=='router' else 'c' if n.startswith('C1') else 'o'
while True:
    now=time.time(); tot=collections.Counter(); each=[]
    for p in os.listdir('/proc'):
        if not p.isdigit() or p in other: continue
        try:
            if p not in born:
                c=open(f'/proc/{p}/cmdline').read()
                if 'bench.RouterProcess' in c: born[p]=now
                else:
                    if 'jspawn' not in c and c and 'lab.Lab' not in c: other.add(p)
                    continue
            g='n' if now-born[p]<15 else 'o'
            for t in os.listdir(f'/proc/{p}/task'):
                if t not in names or g=='n': names[t]=kind(open(f'/proc/{p}/task/{t}/comm').read().strip())
                k=names[t]
                if k=='o' and g=='o': continue
                r,w,s=map(int,open(f'/proc/{p}/task/{t}/schedstat').read().split())
                r0,w0,s0=last.get(t,(0,0,0)); last[t]=(r,w,s); tot[g,k]+=r-r0
                if k=='r' and g=='o': tot['s']+=s-s0; tot['w']+=w-w0; each.append(((r-r0)/1e7,(w-w0)/1e7))
        except OSError: pass
    stat=list(map(int,open('/proc/stat').readline().split()[1:9]))
    if each and before:
        each.sort(); d=[a-b for a,b in zip(stat,before)]
        print(round(now-t0),round(100-100*(d[3]+d[4])/sum(d)),*(f'{tot[k]/1e10:.1f}' for k in(('o','r'),('o','c'),('n','r'),('n','c'),('n','o'))),round(tot['s']/10/len(each)),f"{tot['w']/max(1,tot['s'])/1e6:.1f}",f'{each[-1][0]:.0f}/{each[-1][1]:.0f}',flush=True)
    before=stat
    time.sleep(max(0,now+10-time.time()))
