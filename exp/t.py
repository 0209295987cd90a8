import sys,collections
R=collections.defaultdict(list)
for l in open('/dev/shm/tr'):
    k,*v=l.split(); R[k].append(tuple(map(int,v)))
import json
r=json.load(open('/dev/shm/o/report.json')); w=r['totals']['mirror'][0]
T=[s['unix_time'] for s in w['timeline'] if not s['warm_up']]; a,z=(T[0]+1)*1e6,(T[-1])*1e6
for k in 'JBH': R[k]=[x for x in R[k] if a<x[0]<z]
q=lambda v:'%.1f/%.1f'%tuple(sorted(v)[int(len(v)*p)]/1e3 for p in(.5,.99)) if v else '-'
G=collections.defaultdict(list)
for e,d,_ in R['J'][::1+len(R['J'])//20000]:
    o=lambda k:any(E-D<e and e-d<E for E,D,_ in R[k])
    G['T' if o('T') else 'C' if o('C') else 'N'].append(d)
L=w['latency_us']; st={s['stage']:s['p99_us']/1e3 for s in r['write_stages']['stages']}
f=r['totals']['floor']
print('%dk %.1f/%.1f/%.0f'%(w['per_second']/1e3,L['p50']/1e3,L['p99']/1e3,L['p999']/1e3),'[%.1f]'%(f[0]['latency_us']['p99']/1e3) if f else '','lag%.1f sv%.1f'%(w['send_lag_us']['p99']/1e3,st['save']),*['%s%d:%s'%(k,len(G[k])/100,q(G[k])) for k in 'NCT'],'ck',q([x[1]/1e3 for x in R['C']]),'tail',q([x[1] for x in R['T']]),'B',q([x[2] for x in R['B']]),'H',len(R['H']))
