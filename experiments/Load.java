package org.hollowmere.daemon.bytes;
import java.util.*;
import java.nio.channels.*;
import org.hollowmere.core.router.*;
import org.hollowmere.core.crypto.*;
import org.hollowmere.core.stream.*;
import org.hollowmere.core.time.*;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.*;
import org.hollowmere.core.router.Machine;
public class Load implements Reactor {
  VirtualNetwork net = Hooks.net(Integer.getInteger("kbit",4000));
  Timers timers = new Timers(net.now());
  SplittableRandom rnd = net.random.split();
  boolean going=true; long t0; long moved, msgBytes;
  public long now(){return timers.now();}
  public Timer timer(Runnable a){return timers.timer(a);}
  public Timer after(long d,Runnable a){return timers.after(d,a);}
  public SelectionKey register(SelectableChannel c,int i,RouterLoop.Handler h){throw new Error();}
  ByteDestinations on(Machine m){ return new ByteDestinations(new Opener(){ public boolean isOpen(Seed k){return false;} public Destination open(Seed k,boolean p,Destination.Listener l) throws Refused {return m.router().open(k,p,l);} },this,rnd.split()); }
  Map<Integer,long[]> conn=new HashMap<>(); List<End> ends=new ArrayList<>(); Map<Integer,int[]> plans=new HashMap<>();
  class End implements ByteStream.Observer {
    ByteStream s; int toWrite; boolean readFirst, fin, eof, done; String end; long last=now(), gap, began=now(), ended; int read, size; String way;
    End(ByteStream s,int n,boolean rf,String way){this.s=s;size=toWrite=n;readFirst=rf;this.way=way;s.observe(this);ends.add(this);}
    int head;
    void heard(){long[] c=conn.get(s.ports().to()); c[1]=Math.max(c[1],now()-c[0]);c[0]=now();gap=Math.max(gap,now()-last);last=now();}
    public void onProgress(){ if(done)return;
      try{ if(s.isAccepted()) s.drainTo(b->{int n=b.remaining();b.position(b.limit());read+=n;moved+=n;heard();return n;}); }catch(Exception e){throw new Error(e);}
      if(!eof&&s.isAtEnd()){eof=true;heard();}
      try{ s.fillFrom(new ByteStream.Source(){ public boolean hasInputEnded(){return eof||!readFirst;} public byte[] peek(int m){return new byte[hasInputEnded()?Math.min(m,toWrite):0];} public byte[] take(int m){toWrite-=m;return new byte[m];} }); }catch(java.io.IOException e){throw new Error(e);}
      if(eof&&s.isOverForWriting()){done=true;end="eof";ended=now();s.close();}
    }
    public void onBroken(Reason r){done=true;if(!eof)heard();end=r.name();ended=now();}
  }
  int size(){ return switch(rnd.nextInt(8)){case 0->0;case 1->1;case 2->900;case 3->16384;case 4->65523;case 5->65537;case 6->rnd.nextInt(30000);default->new int[]{5000,5000,200000,2000000}[rnd.nextInt(4)];};}
  ByteDestination site(ByteDestinations d) throws Refused { return d.publish(d.newKeys(),new ByteDestination.Listener(){ public void onCall(ByteStream c){int[] p=plans.get(c.ports().to()); End e=new End(c,p[1],p[2]==1,"site"); c.accept(); e.onProgress();}}); }
  void visits(ByteDestination from,List<ByteDestination> to,String way){ if(!going)return; int x=rnd.nextInt(100);
    for(int i=x<90?1:x<99?10:80;i>0;i--){int id=plans.size()+1;int[] p={size(),size(),rnd.nextInt(3)};plans.put(id,p);conn.put(id,new long[]{now(),0});
      try{ByteStream s=from.connect(to.get(rnd.nextInt(to.size())).destination().address(),new Ports(0,id)); End e=new End(s,p[0],p[2]==0,way); e.onProgress(); s.call();}catch(Refused r){throw new Error(r);}}
    after((long)(rnd.nextExponential()*1000/0.7/Double.parseDouble(System.getProperty("load","1"))),()->visits(from,to,way)); }
  Map<String,Integer> results=new TreeMap<>(); List<Long> waits=new ArrayList<>();
  record L(int n,String tag,long at){}
  class Party implements Destination.Listener { Destination d; Map<Stream,ArrayDeque<L>> unsent=new HashMap<>(), open=new HashMap<>(); Set<Stream> last=new HashSet<>();
    Party(Machine m,boolean p) throws Refused {d=m.router().open(Seed.generate(rnd),p,this);}
    void send(Stream s,int n,String tag){ L l=new L(n,tag,now()); unsent.computeIfAbsent(s,_->new ArrayDeque<>()).add(l); open.computeIfAbsent(s,_->new ArrayDeque<>()).add(l); onRoom(s);}
    public void onRoom(Stream s){var q=unsent.get(s); try{while(q!=null&&!q.isEmpty()&&s.hasRoomFor(q.element().n))s.send(new Message(new byte[q.remove().n]));}catch(Refused r){throw new Error(r);}}
    public void onMessage(Stream s,long seq,Message m,long dl){s.ack(seq);msgBytes+=m.data().length; if(m.data().length!=100&&m.data().length!=12&&m.data().length<70000&&m.data().length!=50&&m.data().length!=3000&&rnd.nextInt(10)<4) send(s,new int[]{50,3000,80000}[rnd.nextInt(3)],"answer");}
    public void onDelivered(Stream s,long seq){L l=open.get(s).remove(); results.merge(l.tag+":ok",1,Integer::sum); if(l.tag.equals("one"))waits.add(now()-l.at); if(open.get(s).isEmpty()&&last.remove(s))after(3000,s::close);}
    public void onFailed(Stream s,long seq,Outcome o,Reason r){L l=open.get(s).remove(); results.merge(l.tag+":"+r,1,Integer::sum);}
    public void onClosed(Stream s,Reason r){unsent.remove(s); var q=open.remove(s); if(q!=null)for(L l:q)results.merge(l.tag+":refused",1,Integer::sum);}
    public void onReady(){} public void onPublished(long v){}
    Stream to(Party p){try{return d.connect(p.d.address());}catch(Refused r){throw new Error(r);}}
    void chat(Stream s,int left){ if(left<15&&!open.containsKey(s))return; send(s,new int[]{60,900,5000,65537}[rnd.nextInt(4)],"chat"); if(left==1||!going)last.add(s); else after((long)(2000*rnd.nextExponential()),()->chat(s,left-1));}
    void keep(double rate,List<Party> ps){ if(!going)return; after((long)(1000/rate*rnd.nextExponential()),()->keep(rate,ps)); Party p=ps.get(rnd.nextInt(ps.size())); if(p==this)return; int k=rnd.nextInt(88);
      if(k<50){Stream s=to(p);last.add(s);send(s,new int[]{60,911,912,4000}[rnd.nextInt(4)],"one");}
      else if(k<70)chat(to(p),15);
      else if(k<73){Stream s=to(p);last.add(s);for(int i=0;i<3000;i++)send(s,rnd.nextBoolean()?12:100,"hose");}
      else if(k<75){Stream s=to(p);last.add(s);for(int i=0;i<5;i++)send(s,rnd.nextBoolean()?1<<20:300000,"files");}
      else if(k<76)for(int i=0;i<600;i++){Stream s=to(p);last.add(s);send(s,100,"crowd");} }
  }
  void faults(long until){ if(now()>until)return; after(4000+rnd.nextInt(10000),()->faults(until)); var all=new ArrayList<>(net.floodfills);all.addAll(net.relays);
    int kind=rnd.nextInt(7);
    for(int i=rnd.nextInt(4)==0?3:1;i>0&&net.cutOff.size()<6;i--){Machine m=all.get(rnd.nextInt(15)); if(kind==6||!net.cutOff.add(m.endpoint))continue; after(1000L*new int[]{2,4,9,19,35,62}[rnd.nextInt(6)],()->{net.cutOff.remove(m.endpoint); if(kind<3)m.restart();});} }
  void run(int sec){ for(long e=net.now()+1000L*sec;net.now()<e;net.run(5)){timers.advance(net.now());timers.run();} }
  void main() throws Exception {
    Machine east=Hooks.end(net),west=Hooks.end(net),sole=Hooks.end(net),one=Hooks.end(net),two=Hooks.end(net); run(10);
    var s=on(sole); var a=site(on(east)); var b=site(on(west)); var web=site(s); var sam=site(s); var o=on(one); var t=on(two);
    var c1=o.throwaway();var c2=t.throwaway();var c3=t.throwaway();var c4=o.throwaway();
    var ps=List.of(new Party(sole,true),new Party(east,true),new Party(west,true)); var q=List.of(new Party(one,false),new Party(two,false),new Party(two,false));
    run(35); t0=now();
    visits(c1,List.of(a,b),"c1");visits(c2,List.of(web),"c2");visits(c3,List.of(sam),"c3");visits(c4,List.of(sam),"c4");
    if(!Boolean.getBoolean("nomsg")){ps.get(0).keep(.5,ps);ps.get(1).keep(.3,ps);ps.get(2).keep(.3,ps);q.get(0).keep(4,ps);q.get(1).keep(3,ps);q.get(2).keep(.5,ps);}
    int secs=Integer.getInteger("secs",350);
    if(!Boolean.getBoolean("calm"))after(10000,()->faults(t0+(secs-110)*1000L));
    for(int i=0;i<secs+300;i+=20){ if(i>=secs)going=false; long m=moved,mb=msgBytes; run(20); long open=ends.stream().filter(e->!e.done).count();
      if(Boolean.getBoolean("v"))System.out.printf("%4d bytes %4d kB/s msgs %4d kB/s open %4d cut %d %s%n",i+20,(moved-m)/20000,(msgBytes-mb)/20000,open,net.cutOff.size(),Dbg.take()); if(!going&&open==0)break;}
    Map<String,Integer> r=new TreeMap<>(); for(End e:ends){ if(!e.done&&!e.eof)e.heard(); if(!e.way.equals("site"))r.merge(""+e.end,1,Integer::sum);}
    var g=ends.stream().mapToLong(e->e.gap).sorted().toArray(); waits.sort(null);
    System.out.println("still>120 "+conn.values().stream().filter(c->c[1]>120000).count()+" stillmax "+conn.values().stream().mapToLong(c->c[1]).max().getAsLong()/1000+" smallhung "+ends.stream().filter(e->{int[] p=plans.get(e.s.ports().to());return e.gap>=200000&&p[e.way.equals("site")?1:0]<100000;}).count()+" hung "+Arrays.stream(g).filter(x->x>=200000).count()+" >120s "+Arrays.stream(g).filter(x->x>=120000).count()+" max "+g[g.length-1]/1000+" conns "+r+" MB "+moved/1000000+"+"+msgBytes/1000000+" end "+(now()-t0)/1000);
    if(!waits.isEmpty())System.out.println("  one p50 "+waits.get(waits.size()/2)+" p99 "+waits.get(waits.size()*99/100)+" "+results);
  }
  static class Dbg { static String take(){ try{ return ""+Class.forName("org.hollowmere.core.stream.schedule.Dbg").getMethod("take").invoke(null);}catch(Exception e){return "";} } }
}
