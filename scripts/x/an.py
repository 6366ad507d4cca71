import sys,re,collections,glob
files=glob.glob(sys.argv[1]); N=len(files)
cats=[('indy-lambda','LambdaMetafactory'),('indy-concat','StringConcatFactory'),('indy-record','ObjectMethods.bootstrap'),('indy-switch','SwitchBootstraps'),('ffm-link','AbstractLinker.downcallHandle'),('indy-other','linkCallSite|linkMethodHandleConstant|findMethodHandleType'),('mh-link','MethodHandleNatives.linkMethod|LambdaForm.compileToBytecode|InvokerBytecodeGenerator|checkCustomized'),('picocli-class','ClassLoader.loadClass.*picocli'),('resource','findResource|getResource'),('classload','ClassLoader.loadClass|resolve_instance_class|load_shared_class'),('link-class','link_class_impl'),('picocli','picocli'),('mlkem','ML_KEM'),('sodium','libsodium|Sodium.call|SodiumAead'),('resolve','InterpreterRuntime::|SharedRuntime::resolve|SharedRuntime::handle_wrong|Runtime1::|SharedRuntime::fixup'),('select','Selector'),('send','Libc.send'),('clinit','<clinit>')]
T=collections.defaultdict(collections.Counter); leaf=collections.Counter(); inc=collections.Counter()
for f in files:
  for l in open(f):
    s,n=l.rsplit(' ',1); n=int(n); t=re.sub(r' tid=\d+','',s.split(';')[0])
    c=next((k for k,p in cats if re.search(p,s)),'rest'); T[t][c]+=n
    if len(sys.argv)>2 and re.search(sys.argv[2],t+' '+c):
        for fr in set(s.split(';')[1:]): inc[fr]+=n
for t,c in sorted(T.items(),key=lambda x:-sum(x[1].values())): print(t,round(sum(c.values())/N),{k:round(v/N) for k,v in c.most_common() if v>N/2})
for k,v in inc.most_common(int(sys.argv[3]) if len(sys.argv)>3 else 0): print(round(v/N,1),k[:130])
