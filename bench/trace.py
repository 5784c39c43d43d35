import sys,glob,collections
ev=collections.defaultdict(list)
for f in glob.glob('/var/tmp/cutover-trace/*'):
    for l in open(f):
        i,t,n=l.split();ev[i].append((int(t),n))
rows=collections.defaultdict(list)
for i,e in ev.items():
    e.sort(); c=[x for x in e if x[1].startswith('s.close')]
    if not c: continue
    t0=c[0][0]; first={}
    for t,n in e:
        if t>=t0: first.setdefault(n,(t-t0)/1e3)
    if 'd.committed' not in first or 's.sealed' not in first: continue
    if first.get('s.writeIn',first.get('s.readIn',1e9))>first['s.sealed']+15 and first.get('g.moved',1e9)>first['s.sealed']+15: continue
    first={n:t for n,t in first.items() if t<=first['d.committed']}
    if 'g.moved' not in first and first.get('d.writeIn',0)>first.get('d.readOk',0)+30: continue
    rows[c[0][1]].append(first)
K='s.idle s.propose s.sealed d.appendIn d.appended d.activateIn d.activateReady g.moved d.readIn d.readOk d.writeIn d.base d.prepared d.decided d.committed'.split()
print(*K)
for k,r in rows.items():
    print(k,len(r))
    for q in(.5,.9):
        print(' p%d'%(q*100),*('%.1f'%v[int(len(v)*q)] if (v:=sorted(x[n] for x in r if n in x)) else '-' for n in K))
    for x in sorted(r,key=lambda x:-x['d.committed'])[:int(sys.argv[1])]: print('  ',*('%.0f'%x[n] if n in x else '-' for n in K),*(n for n in x if n[2].isupper()))
