package org.hollowmere.core.router;
import java.util.*;
public class SurgeRun { public static void main(String[] a) throws Exception { for(String seed:a){ System.setProperty("hollowmere.seed",seed); var s=new Surge(Integer.getInteger("kbit",1000)); s.slowWaitMillis(Integer.getInteger("n",10)); var f=Surge.class.getDeclaredField("waits"); f.setAccessible(true); List<Long> w=(List<Long>)f.get(s);
 System.out.println("seed "+seed+" n "+w.size()+" p50 "+w.get(w.size()/2)+" p90 "+w.get(w.size()*9/10)+" p99 "+Math.min(99999,w.get(w.size()*99/100))+" crowd "+s.xok+"/"+s.xbad+" failed "+w.stream().filter(x->x==Long.MAX_VALUE).count()); } } }
