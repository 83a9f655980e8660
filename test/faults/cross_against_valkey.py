"""Random pipelines, transactions and scripts across tags, on large collections, compared with Valkey."""
from lib import *
import lib
lib.TIME_LIMIT=900
SEED=int(os.environ.get("SEED",1)); R=random.Random(SEED)
def story():
    f,c=small_cluster(4,nodes=5)
    c=f.gateway("--allow-flush")
    within(20,lambda:b"cluster_format:3" in c("INFO"))
    v=Client(free_port()); p=subprocess.Popen(["valkey-server","--port",str(v.port),"--bind","127.0.0.1","--save",""],stdout=subprocess.DEVNULL); p.ends_by=signal.SIGKILL; lib._processes.append(p); v.insist("PING")
    far=int(time.time())+100000
    K=lambda t: (lambda i: f"{{t{i%2}}}{t}{i}" if i<3 else f"{t}{i}")(R.randrange(6)) if R.random()>.03 else R.choice("hszlx")+"4"
    W=[0]
    M=lambda: (lambda i: f"m{i:05d}"+"."*(i%7==0)*200)(R.randrange(R.choice([10,300,6000])))
    N=lambda: R.choice([1,1,2,5,40,400,2500])
    I=lambda: R.choice([0,1,-1,-2,R.randrange(-3000,3000),R.randrange(-50,50)])
    S=lambda: R.randrange(1000)
    LR=lambda: R.choice(["LEFT","RIGHT"])
    def cmd(small=False):
        n=min(N(),40) if small else N(); t=R.choice("hszlx")
        return R.choice([
         lambda:("HSET",K("h"),*[x for _ in range(n) for x in (M(),S())]), lambda:("HDEL",K("h"),*[M() for _ in range(n)]), lambda:("HLEN",K("h")), lambda:("HMGET",K("h"),M(),M()), lambda:("HINCRBY",K("h"),M(),3),
         lambda:("HEXPIREAT",K("h"),R.choice([far+S(),far,1]),"FIELDS",n,*[M() for _ in range(n)]), lambda:("HEXPIRETIME",K("h"),"FIELDS",2,M(),M()), lambda:("HPERSIST",K("h"),"FIELDS",2,M(),M()),
         lambda:("SADD",K("s"),*[M() for _ in range(n)]), lambda:("SREM",K("s"),*[M() for _ in range(n)]), lambda:("SCARD",K("s")), lambda:("SMOVE",K("s"),K("s"),M()),
         lambda:(R.choice(["SUNIONSTORE","SINTERSTORE","SDIFFSTORE"]),K("s"),K("s"),K("s")), lambda:("SINTERCARD",2,K("s"),K("s"),"LIMIT",R.choice([0,5])),
         lambda:("ZADD",K("z"),*[x for _ in range(n) for x in (S(),M())]),lambda:("ZADD",K("z"),*[x for _ in range(n) for x in (S(),M())]), lambda:("ZREM",K("z"),*[M() for _ in range(n)]), lambda:("ZCARD",K("z")), lambda:("ZRANK",K("z"),M()),lambda:("ZSCORE",K("z"),M()),
         lambda:("ZREMRANGEBYSCORE",K("z"),*sorted([S(),S()])), lambda:("ZREMRANGEBYRANK",K("z"),I(),I()), lambda:("ZCOUNT",K("z"),S(),S()), lambda:("ZPOPMIN",K("z"),n), lambda:("ZRANGE",K("z"),I(),I(),"WITHSCORES"),
         lambda:(R.choice(["ZUNIONSTORE","ZINTERSTORE","ZDIFFSTORE"]),K("z"),2,K("z"),K(R.choice("zs"))), lambda:("ZRANGESTORE",K("z"),K("z"),I(),I()), lambda:("ZMPOP",2,K("z"),K("z"),"MAX","COUNT",n),
         lambda:(R.choice(["LPUSH","RPUSH"]),K("l"),*[M() for _ in range(n)]),lambda:(R.choice(["LPUSH","RPUSH"]),K("l"),*[M() for _ in range(n)]), lambda:("LTRIM",K("l"),I(),I()) if R.random()<.4 else ("LTRIM",K("l"),S(),-1-S()), lambda:("LMOVE",K("l"),K("l"),LR(),LR()), lambda:("LMPOP",2,K("l"),K("l"),LR(),"COUNT",n),
         lambda:("LRANGE",K("l"),I(),I()), lambda:("LSET",K("l"),I(),M()), lambda:("LINSERT",K("l"),"AFTER",M(),M()), lambda:("LREM",K("l"),R.choice([0,2,-2]),M()), lambda:("LLEN",K("l")),
         lambda:("RENAME",K(t),K(t)), lambda:("RENAMENX",K(t),K(t)), lambda:("COPY",K(t),K(t),"REPLACE"),lambda:("COPY",K(t),K(t),"DB",R.randrange(2),"REPLACE"), lambda:("MOVE",K(t),R.randrange(2)), lambda:("DEL",K(t),K("x")), lambda:("EXISTS",K(t),K(t),K("x")),
         lambda:("EXPIREAT",K(t),R.choice([far+S(),far,far,1])), lambda:("EXPIRETIME",K(t)), lambda:("PERSIST",K(t)), lambda:("TYPE",K(t)),
         lambda:("MSET",K("x"),S(),K("x"),M()), lambda:("MSETNX",K("x"),S(),K("x"),S()), lambda:("MGET",K("x"),K("x"),K(t)), lambda:("INCR",K("x")), lambda:("APPEND",K("x"),M()), lambda:("SETRANGE",K("x"),R.choice([1,90000]),"a"), lambda:("STRLEN",K("x")),
        ])()
    allkeys=[f"{{t{i%2}}}{t}{i}" if i<3 else f"{t}{i}" for t in "hszlx" for i in range(6)]
    def script():
        cs=[cmd(True) for _ in range(R.randrange(1,5))]
        ks=sorted({w for x in cs for w in x if w in allkeys}-{k for k in allkeys if k[0]=="{"})+["{t0}","{t1}"]; R.shuffle(ks)
        return ("EVAL","local r={} for i,c in ipairs(cjson.decode(ARGV[1])) do local x=redis.pcall(unpack(c)) if type(x)=='table' and x.err then x='err' end r[i]=x end return r",len(ks),*ks,json.dumps([[str(w) for w in x] for x in cs]))
    def unit():
        x=R.random()
        if x<.5: return [cmd()]
        if x<.53: return [("SELECT",R.choice([0,0,1]))]
        if x<.7: return [script()]
        return [("WATCH",K("x"),K("l"))]*(R.random()<.2)+[("MULTI",),*[script() if R.random()<.1 else ("SELECT",R.choice([0,0,1])) if R.random()<.04 else cmd() for _ in range(R.randrange(1,7))],("EXEC",)]
    def norm(r):
        return "ERR "+r.split()[0] if isinstance(r,Err) else [norm(x) for x in r] if isinstance(r,list) else r
    def state(cl):
        out={}
        for db in 1,0:
            cl("SELECT",db); out[db]=cl("DBSIZE")
            for k,t in zip(allkeys,cl.pipeline([("TYPE",k) for k in allkeys])):
                if t=="none": continue
                x=cl(*{"hash":("HGETALL",k),"set":("SMEMBERS",k),"zset":("ZRANGE",k,0,-1,"WITHSCORES"),"list":("LRANGE",k,0,-1),"string":("GET",k)}[t])
                if t=="hash": x=sorted(zip(x[::2],x[1::2])); x=(x,cl("HEXPIRETIME",k,"FIELDS",len(x),*[a for a,_ in x]))
                if t=="zset": x=(x,cl("ZMSCORE",k,*{f"m{i:05d}"+"."*(i%7==0)*200 for i in range(0,6000,5)}))
                out[db,k]=(sorted(x) if t=="set" else x,cl("EXPIRETIME",k))
        return out
    end=time.time()+int(os.environ.get("SECONDS_",100)); n=bad=0; rounds=0
    while time.time()<end and bad<6:
        cs=[x for _ in range(R.choice([1,3,12])) for x in unit()]; n+=len(cs); rounds+=1
        a,b=c.pipeline(cs),v.pipeline(cs); wrong=False
        for i,(x,y) in enumerate(zip(a,b)):
            if norm(x)!=norm(y):
                wrong=True; j=i
                while cs[i][0]=="EXEC" and cs[j][0]!="MULTI": j-=1
                say("DIFF",rounds,*[f"\n   {w!r:.400}" for w in cs[j:i+1]],f"\n got {x!r:.400}\n not {y!r:.400}"); break
        if not wrong and rounds%40==0:
            sa,sb=state(c),state(v)
            if sa!=sb: wrong=True; say("STATE",rounds,[(k,f"{sa.get(k)!r:.100}",f"{sb.get(k)!r:.100}") for k in {*sa,*sb} if sa.get(k)!=sb.get(k)])
        if wrong:
            bad+=1
            for cl in c,v: cl.insist("FLUSHALL"); cl("SELECT",0)
    expect(not bad and not f.ended(),f"{bad} differences in {n} commands; ended {f.ended()}")
    return f"{n} commands agree"
check(story)
