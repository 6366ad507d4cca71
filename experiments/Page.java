package org.hollowmere.daemon.bytes;
import java.util.*;
import org.hollowmere.core.router.*; import org.hollowmere.core.router.Machine; import org.hollowmere.core.stream.*;
public class Page extends Load {
  ArrayDeque<Integer> todo=new ArrayDeque<>(); List<Long> times=new ArrayList<>(); int[] sizes=new int[48]; Map<Integer,Integer> asked=new HashMap<>(); int ports; ByteDestination site,visitor; List<Long> reqAt=new ArrayList<>();
  abstract class Side implements ByteStream.Observer,ByteStream.Source { ByteStream s; int toWrite,got; Side(ByteStream s){this.s=s;s.observe(this);}
    public boolean hasInputEnded(){return false;} public byte[] peek(int m){return new byte[Math.min(m,toWrite)];} public byte[] take(int m){toWrite-=m;return new byte[m];}
    public void onProgress(){ try{ if(s.isAccepted())s.drainTo(b->{int n=b.remaining();b.position(b.limit());got+=n;return n;}); step(); s.fillFrom(this);}catch(java.io.IOException e){throw new Error(e);} }
    abstract void step(); public void onBroken(Reason r){} }
  class Client extends Side { int file=-1; Client() throws Refused {super(visitor.connect(site.destination().address(),new Ports(0,++ports))); onProgress();}
    void step(){ if(file>=0&&got>=sizes[file]){ times.add(now()-t0); if(file==0){for(int i=1;i<48;i++)todo.add(i); after(60,()->{try{for(int i=1;i<Integer.getInteger("conns",24);i++)new Client();}catch(Refused r){throw new Error(r);}});} file=-1;got=0;}
      if(file<0&&!todo.isEmpty()){file=todo.remove(); asked.put(s.ports().to(),file); toWrite=400;} } }
  void main() throws Exception { Machine a=Hooks.end(net),b=Hooks.end(net); run(10); var sa=on(a); var sb=on(b); var all=new ArrayList<Long>();
   for(int k=0;k<Integer.getInteger("runs",4);k++){
    site=sa.publish(sa.newKeys(),new ByteDestination.Listener(){ public void onCall(ByteStream c){ var x=new Side(c){ void step(){ if(got>=400){got=0;toWrite=sizes[asked.get(s.ports().to())];reqAt.add(now()-t0);} } }; c.accept(); x.onProgress(); }});
    visitor=sb.throwaway(); run(Integer.getInteger("age",70));
    double[] w=rnd.doubles(48).map(u->-Math.log(1-u)).toArray(); double sum=Arrays.stream(w).sum(); for(int i=0;i<48;i++)sizes[i]=1+(int)(1.2e6*w[i]/sum); sizes[0]=3000;
    t0=now(); times.clear(); reqAt.clear(); Dbg.take(); todo.add(0); new Client(); for(int i=0;i<200&&times.size()<48;i++)run(1); all.add(times.getLast());
    if(Boolean.getBoolean("v")){ var sb2=new StringBuilder("req"); for(int i=0;i<48;i+=4)sb2.append(" "+reqAt.get(i)); sb2.append(" "+reqAt.getLast()+"\n got"); for(int i=0;i<48;i+=4)sb2.append(" "+times.get(i)); System.out.println(sb2+" "+times.getLast()+"\n "+Dbg.take()); }
    site.close(); visitor.close(); }
   System.out.println(all); }
}
